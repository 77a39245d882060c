# 460. One bad bit in the log cost the whole store

**How it showed.** A changed entry that a follower needed, or any bad frame at a start, set the store aside, though the engine had long applied all that was in it.

**Cause.** Nobody can tell whose votes and entries a bad frame had, so every one counted as needed. A running node knew, but had no way to be rid of the frame.

**Fix.** A running node cuts its log past the entry, as for a side file. The log has checkpoints with every vote, note and last entry. A start goes on from the first after the damage, if the engine has applied all up to there.
The result is what a cut would have left, so nothing is forgotten.

**Rejected.** Dropping the ranges that a bad frame names trusts bytes that failed their checksum. Ending the log at the bad frame makes it an old disk, of which a range may have only one.

**Limits.** An entry that is still to apply costs the store, and so does damage after the last checkpoint that the engine has reached.

**Tests.** `TestBadFramesCostNothingThatIsStillNeeded`, `TestBadFrameAtAStartCostsNoStore`, `TestDamagedEntryCostsTheLogOnlyWhileItIsStillToApply`.
