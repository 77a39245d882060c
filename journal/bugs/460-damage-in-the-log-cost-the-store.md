# 460. One bad bit in the log cost the whole store

**How it showed.** A changed entry that a follower needed, or any bad frame at a start, set the store aside, though the engine had long applied all that was in it.

**Cause.** Nobody can tell whose votes and entries a bad frame had, so every one counted as needed. A running node knew, but had no way to be rid of the frame.

**Fix.** The log is cut past the damage, and a start goes on from a checkpoint, if the engine has applied all up to there. See [the decision](../decisions/bad-blocks.md#damage-in-the-log).

**Tests.** `TestBadFramesCostNothingThatIsStillNeeded`, `TestBadFrameAtAStartCostsNoStore`, `TestDamagedEntryCostsTheLogOnlyWhileItIsStillToApply`.
