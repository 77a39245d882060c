# 1581. A node stopped in a merge, whose right replica had just gone

**Found by** a tester, once, after a full disk and a kill. The tester also proposed the cause.

**How it showed.** A second after its start, a node exited with "range 40, which it takes over, is not here and frozen". No answer was wrong.

**Cause.** A merge checks that the right replica is frozen, and then retires it. If that replica was being erased just then, the first step passed and the second stopped the node.
It can be erased too early, since a replica that heard of a new holder published the descriptor of a slow entry that it was still applying. Its neighbour then took the merge for done. Its leader could take a freeze for durable in the same way.
Tests show both steps. The node's store was not kept, so it is not proven that this was its history.

**Fix.** A replica publishes a descriptor only once that has applied. A merge that finds the right replica gone asks for a copy, as it does if the first check fails.

**Cost.** None.

**Tests.** `TestMergeThatFindsItsRightReplicaGoneTakesACopy`, `TestReplicaShowsNoDescriptorThatItIsStillApplying`.
