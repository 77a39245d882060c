# 341. `recover` serves transactions in part unless the operator reverts in time

**How it showed.** As a known issue, left by bugs [39](039-transactions-after-recover.md) and [220](220-recover-revives-a-write.md). The plan named a whole time, but the nodes served at once.
Clients read half transactions until somebody ran `revert`, which then undid their new writes too. It also kept the outcomes under callers' own IDs, so a repeat of an undone write applied nothing.

**Fix.** `--yes` needs `--whole` or `--keep-partial`. With the first, the survivors revert before they serve (R20), and drop the later outcomes.

| Design, only reasoned about but for the last | Drawback |
|---|---|
| Each stopped store reverts its replicas | A sound range's replicas are at different points of its log, so every written range would have to go on from one replica, and be copied again |
| `apply` starts the nodes and reverts as a client | A crash, or any other client, gets in between |
| An order in each store, and a row by which the running nodes agree | One node reverts, at the pace of one client. It reads only what has changed |

**Easy to miss.** `apply` cannot see what the other stores were given. A node with `--whole` that started late would undo what the others had served, so `--keep-partial` leaves an order too, and the first one holds.
A node that joins has no order, so none is admitted meanwhile. A second loss may put its whole time inside the period that the first reverted, so surveys carry the last order.

**Limits.** The past between the whole time and the revert still shows what it did. A generated ID, and a job, still report a commit that was undone.

**Tests.** `TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd`, `TestWholeRecoveryUnderLoadLeavesNothingInPart`, `TestLateNodeWithAnotherChoiceRevertsNothingThatWasServed`,
and the two that were expected to fail.
