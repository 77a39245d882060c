# 1336. `node drain` succeeded beside ranges of two voters

**Found by** the tester of disks.

**How it showed.** A cluster was growing from two nodes to three. One of the first two was drained and stopped, and all ranges stopped with it.

**Cause.** A range counted as needing the node only if it had three voters or more.

**Fix.** Two count as well, so the drain waits for the third replica. In a cluster of two it could never end, so it is refused, with the reason.

**Cost.** A script that drains a node of two must drop that step. SIGTERM still hands the leases over.

**Tests.** `TestRangeOfTwoVotersNeedsBoth`, `TestNodeOfTwoIsNotCalledDrained`.
