# Bug 4: one old disk and a crash of its peer lost writes

**Seen as** up to 6 of 8 acknowledged writes gone, with all three nodes back and a healthy status. Found by review.

**Cause.** A peer stores the positions that it has seen only every 250 ms. After its crash it passed the old disk, which then outvoted it with the third replica.

**Fix.** [The new R6](../decisions/vouching.md): after a restart an election takes all three votes, so the longest log wins, whatever the checks say. Storing each position
before it is relied on would have cost a second sync for each commit.

**Tests.** `TestOldDiskThatNoPeerCanTellLosesNothing`, `TestReplicasStayInDoubtUntilTheirLeaderServes`, and the simulator, which now copies a disk at any instant.
