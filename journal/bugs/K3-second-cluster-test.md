# K3. The test of a second cluster on loopback had been deleted

**Found by** a reading of the [changed tests](test-changes.md).

**Now.** `TestNodeOnLoopbackFoundsNoClusterWhileTheStoresOfItsOwnLieElsewhere` has its scene: all nodes are off, and one starts with an empty store and no join list. It passes since the fix of [1335](1335-second-cluster-on-loopback.md), which also says what is left.

**Difference.** The old test gave each node a file system of its own, which nodes on one machine's loopback seldom have. In the new one they share it.
