# 961. Lost routes hid a range that `node abandon` had taken back

**How it showed.** A range went on from an old disk and a leftover replica ([199](199-old-disk-and-leftover-replica.md)). Nodes that then heard its later routes asked only the lost replicas, until all of them were restarted together.

**Cause.** The highest generation wins in every table of routes, and within a range the highest term (R5). The range had gone back in both.

**Fix.** The range leaps past the generation that hides it. See [the decision](../decisions/vouching.md#finding-a-range-that-went-back).

**The test had been failing for another reason.** Its nodes knew the later routes beforehand, and so `node abandon` rightly refused. It now gives them the routes afterwards, and also checks the holder's hint.

**Test.** `TestRangeThatWentBackAtTheOperatorsWordIsFoundByThoseWhoKnewItsLaterRoutes`.
