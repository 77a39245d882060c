# 252. A replica that could not be erased kept a repair waiting

**How it showed.** Found by the simulator, in seed 1,070,178. A range stayed at two live replicas for four minutes, with a learner on a damaged node, and that node kept its store for the range's sake.

**Cause,** by reading and from the disks, since 12 repeats of the seed passed. The node still had an earlier replica of the range, which had stopped applying. Such a replica takes the messages for its
successor, begins to erase itself, and does not answer. If the erasure meets damage or waits for the disk, the leader never hears that the new replica is missing.
It sends no copy, so none fails, and [the end of a move whose copies fail](222-repair-waits-for-a-refused-copy.md) never comes.

**Fix.** A replica that is on its way out answers claims for its successor as a store with no replica does. The copies are refused, so after 10 s the move ends, and the planner turns to another node.

**Cost.** A move to a store that is still erasing may have a copy refused, and wait 200 ms for the next.

**Test.** `TestMoveToAStoreThatCannotEraseItsEarlierReplicaEnds` stalls the engine in place of the damage.
