# 268. A replica that lagged in a move kept a node from being abandoned

**How it showed.** Found by the simulator: seed 47 failed in one of its five runs, among 4,000 runs in all. Node 1's disk was found to be old after all three nodes had crashed, and it never rejoined.
No range was served, and `status` did not offer `node abandon`. Nothing was lost.

**Cause,** from the disks and by reading, since a seed does not replay. Node 2 had got a new disk just before. One replica on node 3 had not heard that its move from the old store to the new one had ended.
Of its four voters two were silent, so it reported that its range had no majority without node 1. That refuses an abandonment, also the one that a node with an old disk asks for. Node 2's replica was three steps further, and could spare node 1.

**Fix.** A store counts the voters of the latest descriptors that its node's directory has for a replica's keys. It already went by those to pass over leftover replicas.

**Cost.** If the directory knows of a move's end and no surviving replica does, an abandonment is now accepted, and that range then needs `recover`. Its survivors have all its writes.

**Test.** `TestReplicaThatLagsInAMoveNeedsNoStoreThatItsRangeCanSpare`.
