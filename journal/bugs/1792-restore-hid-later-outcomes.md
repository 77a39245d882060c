# 1792. A restore made the outcomes of later transactions unknown

**Found by** seed 9 of `TestSeeds`, once, on Go's own runtime.

**How it showed.** A write lost its answer three seconds after a restore in place had taken its key. Once the restore had committed, the write's status was `too_old`, for good. No answer was wrong.

**Cause.** After any node's restart, a backup may hold commits whose outcomes the cluster has lost (X7). The range doubted all that began before the restore's commit, though the backup was chosen before the restore took its keys.

**Fix.** It doubts only those from before then.

**Limit.** One that began earlier and did not commit is still `too_old`, as X7 says. The random load has no excuse for that, so a seed can still fail if it leaves a write in doubt just before such a restore.

**Test.** `TestTransactionFromDuringARestoreHasAKnownOutcome`.

**Cost.** None.
