# Bug 113: an old disk met a merge whose freeze it had forgotten

**Seen as** a node that exited at every start with "is not here and frozen". [Bug 116](116-merge-absorbs-stale-rows.md) has the same cause.
Found by an independent trial of the core.

**Cause.** A merge waits until every replica has durably frozen the right range. That is each disk's own word and no majority's, so [R6](../decisions/vouching.md) did not cover it.
The check at apply asked only whether the right range was frozen at all.

**Fix.** A replica absorbs only a neighbour that is frozen for this very merge, and otherwise asks its leader for a copy, as it does for damage. It keeps its log and its vote.

**Why the simulator missed it.** Peers nearly always found its old disks out. It now also wipes the positions that a crashed peer had stored, but 1,800 seeds with that still did not
reach this case.

**Test.** `TestOldDiskAbsorbsNoStaleRows`.
