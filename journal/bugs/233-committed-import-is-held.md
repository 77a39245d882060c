# 233. After `recover`, a committed import was `held` while its rows showed

**How it showed.** Found by an independent trial, in 3 and 4 of 60 imports. The survivor of the cluster's own tables had the job as running, with all its rows staged. `job list` then said `held` for a day, or until an abort was refused.

**Cause.** The job learnt the commit from the ranges, and then held the import all the same, since the order to commit was lost.

**Fix.** An inherited job does not hold an import that has committed, but ends as after that order.

**Cost.** One more read before such a job is held.

**Test.** `TestImportThatTheRangesShowIsNotHeldAfterARecovery`.
