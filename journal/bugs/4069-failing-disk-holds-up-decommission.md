# 4069. A node whose disk failed writes could not be decommissioned

**Found by** an independent tester. The test for the first cause found the next two.

**How it showed.** One of three nodes could not write its engine's files. After a fourth was added, the decommission of the failing one never ended, and nothing said why.

| Cause | Fix |
|---|---|
| A learner was dropped only once every live voter had applied the last change, and a range with a learner gets no repair | After 5 s, a majority of the voters is enough |
| A replica that waits for its disk goes on showing the lease that it has given away. Its node gave it away again many times a second, each time from the real holder, which began those 5 s anew | The mover remembers the route under which it gave a lease away, and does not believe that route again |
| The decommission waited for the node's own count of leases to reach zero | With a disk's fault, it is enough that no range names the node |

A dead node's decommission that lacked room did not say so either. It is now judged by the sizes that the node last reported.

**Tests.** `TestNodeThatCannotWriteItsEngineIsDecommissioned`, `TestVoterThatStaysBehindKeepsALearnerOnlyForAWhile`, `TestDecommissionIsRefusedOrExplainedWhereRoomIsLacking`.

**Cost.** A voter that is over 5 s behind may miss that a learner has left, as a silent one always could. It cannot be elected until it has applied that.
