# Bug 1500: a scheduled purge started after its schedule was removed

**Seen as** rows that were deleted though `purge schedule remove` had returned, and `job list` had shown no purge to cancel. It took a node that paused for some seconds. Found by the tester of the operator's tools.

**Cause.** One transaction decided on the purge, and a later one created its job. Reading found the same in a backup schedule's expiries, which could delete by a `--keep` that had since been raised or removed.

**Fix.** The transaction that creates such a job also reads its schedule. Scheduled backups and compactions lose nothing by starting late, and stay as they were.

**Cost.** None: a purge takes one transaction less.

**Tests.** `TestNoPurgeStartsAfterItsScheduleIsRemoved`, `TestNoExpiryStartsAfterItsScheduleIsRemoved`.
