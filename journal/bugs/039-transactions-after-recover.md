# Bug 39: after `recover`, a transaction showed in part, and a write was missing from a range that the plan did not list

Found by review.

**Cause.** A survivor that lags lacks its share of later transactions, whose other shares live on. And a prepared part in a sound range is dropped if its anchor has lost the decision.

**What cannot be had.** The lost shares exist nowhere, and a resolved write does not name its transaction. So either transactions show in part, or all ranges go back to one time,
which gives up acknowledged writes that were never at risk, hours of them if the survivor was down for hours. That choice is the operator's. `TestRecoveryLeavesNoTransactionInPart` passes with [`--whole`](341-recover-serves-parts.md).

**Fix.** The plan admits to all of it. It names the keys of other ranges whose parts hang on a changed range, and the imports that committed in the doubtful period. It also gives a time as of which
every transaction is whole: the lowest floor of the changed users' ranges that is [known to be committed](220-recover-revives-a-write.md), and below the votes of the doubtful parts. Reads as of that time are consistent, and `revert --to` makes the present so.

**Limit.** An idle range's floor may be long ago, and the time is then earlier than it need be.

**Tests.** `TestPlanSaysHowFarTheLossReaches`. `TestRecoveryUnderLoadLosesOnlyWhatItAdmits` checks every write of five nodes' clients against the plan, amid imports, splits, merges and moves.
Its first version copied each disk before stopping its node, and so made old disks, which the nodes rightly set aside.
