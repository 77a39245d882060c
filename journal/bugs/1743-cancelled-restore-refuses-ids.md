# 1743. A cancelled restore of some keys still refuses its backup's own IDs (open)

**Found by** the tester of the fixes to standbys, feeds and restores, as a lead.

**How it shows.** After the cancel, a transaction under an ID that the backup lists fails with `too_old` for a day, though nothing of it is in the cluster. Nothing applies twice.

**Cause.** [1330](1330-repeat-after-a-partial-restore.md) stores its refusals ahead of the rows, as ordinary writes, so that no row shows without them.

**Why it stays.** The undoing cannot delete them, since a refusal does not name its job, and another restore may count on the same one. They would have to be rows of the import. That was not tried.

**Test.** `TestCancelledRestoreRefusesNoIDs` is expected to fail.
