# The advice of a fenced primary's status made two primaries

**Found by** an independent tester.

**How it showed.** B took over from A, switched to C and rejoined it. A returned, and its `status` advised `standby unfence` if B said `following`. B did, and then A and C both took writes.

**Cause.** The advice took `following` to mean "has never taken over". That holds only while the standby follows this cluster's backup.

**Fix.** `status` names that backup, and says that a standby with any other has taken over. The same condition is now in its advice during a switch, the standby's own advice after a broken-off order,
the command's help, `DB.Unfence` and the manual. A promoted cluster that is refused its old primary's backup had a like fault: it advised giving itself up, though a third cluster might have taken over from it.
That advice and the manual's now name the third cluster.

**Test.** `TestAdviceToUnfenceIsOnlyForAStandbyThatFollowsThisCluster`.

**Cost.** None. `standby unfence` still rests on the operator's word, since it is also how a promoted cluster is given up.
