# 1792. A restore made the outcomes of later transactions unknown

**Found by** seed 9 of `TestSeeds`, once, on Go's own runtime.

**How it showed.** A write lost its answer three seconds after a restore in place had taken its key. Once the restore had committed, the write's status was `too_old`, for good. No answer was wrong.

**Cause.** After any node's restart, a backup may hold commits whose outcomes the cluster has lost (X7). The range doubted all that began before the restore's commit, though the backup was chosen before the restore took its keys.

**Fix.** It doubts only those from before then.

**Limit.** One that began earlier and did not commit is still `too_old`, as X7 says. Seed 195 then failed on that, since the random load asked until it got an outcome.
For the writes that it makes beside a restore in place, it now takes `too_old` for an abort, and so requires that no read ever shows them.

**Not chosen.** Doubting only what began before the restored time. An ID's time can be later than its commit's if clocks differ, and a restored commit would then be called aborted.

**Test.** `TestTransactionFromDuringARestoreHasAKnownOutcome`.

**Cost.** None.
