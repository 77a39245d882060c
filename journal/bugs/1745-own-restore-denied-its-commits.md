# 1745. After a restore of lost history, `txn status` denied commits whose writes were live

**Found by** a tester of the operator's tools.

**How it showed.** All disks were put back, and a prefix was restored from the cluster's own backup. With `--replace-span`, a generated ID then read `aborted`.
With a chain of `c0f6c2cb`, an own ID read `not_committed`, and the repeat that this invites applied twice.

**Cause.** Two more places than that of [1612](1612-repeat-after-restoring-an-own-prefix.md) took a backup's own cluster to have all its outcomes.

**Fix.** One function says whether it may lack some. That is so if the job's node has started since the restored time, as it has after any such loss. The restore then counts as one from another cluster (X7).

**Cost.** After a mere restart, such a restore makes `txn status` say `unknown` or `too_old` of earlier IDs that have no outcome.

**Test.** `TestRestoreOfLostHistoryDeniesNoCommitThatItBrings`.
