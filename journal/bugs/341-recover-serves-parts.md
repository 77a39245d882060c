# 341. `recover` serves transactions in part unless the operator reverts in time

**How it showed.** As a known issue, left by bugs [39](039-transactions-after-recover.md) and [220](220-recover-revives-a-write.md). The plan named a whole time, but the nodes served at once.
Clients read half transactions until somebody ran `revert`, which then undid their new writes too. It also kept the outcomes under callers' own IDs, so a repeat of an undone write applied nothing.

**Fix.** `--yes` needs `--whole` or `--keep-partial`. With the first, the survivors revert before they serve (R20), and drop the later outcomes.

See [the decision](../decisions/lost-majority.md#going-back-to-a-whole-time).

**Tests.** `TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd`, `TestWholeRecoveryUnderLoadLeavesNothingInPart`, `TestLateNodeWithAnotherChoiceRevertsNothingThatWasServed`,
and the two that were expected to fail.
