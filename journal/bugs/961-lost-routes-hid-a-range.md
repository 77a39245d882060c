# 961. Lost routes hid a range that `node abandon` had taken back

**How it showed.** A range went on from an old disk and a leftover replica ([199](199-old-disk-and-leftover-replica.md)). Nodes that then heard its later routes asked only the lost replicas, until all of them were restarted together.

**Cause.** The highest generation wins in every table of routes, and within a range the highest term (R5). The range had gone back in both.

**Fix.** Every 5 s a store compares the ranges that it holds with its node's table. If a route hides one, the range leaps 2³² generations past that, as a recovered range does. Tables compare terms only between generations with no leap between them, which also mends the holders' hints after `recover`.
A range does not leap past a route whose majority could be up on other stores. That one may have the later writes, and a leap would have its replicas removed as leftovers.

| Not taken | Why |
|---|---|
| A node takes a holder's word over a higher generation | Its neighbours' tables bring the lost route back |
| A leap at the election | A range cannot tell then that it has gone back, and nearly all that wait for an operator have not |

**The test had been failing for another reason.** Its nodes knew the later routes beforehand, and so `node abandon` rightly refused. It now gives them the routes afterwards, and also checks the holder's hint.

**Test.** `TestRangeThatWentBackAtTheOperatorsWordIsFoundByThoseWhoKnewItsLaterRoutes`.
