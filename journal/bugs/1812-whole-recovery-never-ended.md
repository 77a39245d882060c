# 1812. After `recover --whole`, a promoted standby never served again

**Found by** the tester of the operator's tools.

**How it showed.** A node was away while a prefix joined the backup, and during the promotion. After two others were lost, the revert failed with `not_covered` without end, and `--keep-partial` was refused.

**Cause.** The fix of [1611](1611-keys-added-late-had-an-empty-past.md) made ranges refuse a time from before their keys came. The plan checked its whole time only against the history that is kept.

**Fix.** A survey has each replica's eras, and the plan asks the function that reads do. `--whole` is then refused at once. A whole time that a promotion left with the primary moves back to the applied time.

**Not chosen.** Letting the revert read any time. The late keys have their own, earlier timestamps, so it would have kept those of some ranges only.

**Test.** `TestWholeTimeIsOneThatAPromotedStandbyCanRead`.

**Cost.** None.
