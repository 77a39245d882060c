# 972. A schedule's links waited behind a full backup

**How it showed.** A standby fell up to 17.7 s behind while the primary also made a full backup to another URL. Nearly all of that was the age of the newest link, which is also what a lost cluster would lose.

**Cause.** Only a schedule's own full backup left one of a node's four exports free. Any other took all four, each for up to 128 ranges. And exports paid for their pages in one queue,
so each of an incremental's many small pages waited for the full backup's large ones.

**Fix.** The node keeps one export from all whole copies while the cluster has a schedule. Incrementals pay in a queue of their own, and the full backup slows down for them.

**Tests.** `TestScheduleKeepsTimeBesideAFullBackupToAnotherURL` and `TestUrgentWorkPassesOtherWorkAndSlowsIt`.
