# 1745. After a restore of lost history, `txn status` denied commits whose writes were live

**Found by** a tester of the operator's tools.

**How it showed.** All disks were put back, and a prefix was restored from the cluster's own backup. With `--replace-span`, a generated ID then read `aborted`.
With a chain of `c0f6c2cb`, an own ID read `not_committed`, and the repeat that this invites applied twice.

**Cause.** Two more places than that of [1612](1612-repeat-after-restoring-an-own-prefix.md) took a backup's own cluster to have all its outcomes.

**Fix.** One function says whether it may lack some. That is so if no node was running at the restored time, with [the limits of that sign](K16-bare-time-after-disks-went-back.md). It is so too if the node has started since, and the cluster has no record of the link. The restore then counts as one from another cluster (X7).

**What failed.** Any restart since the restored time counted at first. Seeds 34 and 66 of the simulator then got `too_old` for a commit that was in doubt, though nothing was lost.
The first sign alone then missed a copy of running disks, as a tester of that fix found.

**Cost.** After a restore to a time within a real outage, `txn status` says `unknown` or `too_old` of earlier IDs that have no outcome.

**Tests.** `TestRestoreOfLostHistoryDeniesNoCommitThatItBrings`, `TestRestoreOfHistoryFromJustAfterACopyDeniesNoCommit`, `TestRestoreAfterARestartLeavesOutcomesKnown`.
