# Bug 95: `node decommission` returned while the node was still a voter

**Seen** once in 171 random runs, during a review. The late drain that the review also suspected is in [bug 59](059-late-orders.md).

**Cause,** by reading: a move that was planned before the order can give the node a replica after that range has been asked. The command ended with the membership.

**Fix.** It asks all ranges once more after that, and ends only when none has the node. It costs one more pass over the ranges.

**Test.** `TestDecommissionEndsOnlyOnceNoRangeHasTheNode` sets up the state that the race leaves. The race itself was not reproduced.
