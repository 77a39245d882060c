# 289. An old engine that was noticed only at a split ended the process

**How it showed.** Found by the simulator: seed 1082046 failed in 27 of 60 repeats. A node had got an old copy of its engine beside its present log, and exited, also after the next start. Nothing was lost.

**Cause.** A start checks that each replica's log reaches back to what its engine has applied, and a store that fails that is set aside. But this engine was from before a split, so the right half
came into being only as the split was applied again. There the same error counted as a fault of the program.

**Fix.** It is now damage of the log wherever it is met, so the store starts again and is set aside. That also covers a replica that is opened after a copy or a merge.

**Cost.** None.

**Test.** `TestOldEngineThatIsNoticedAtASplitRejoins`.
