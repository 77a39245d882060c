# 1613. A scan with a cursor that began during a restore succeeded without the target's rows

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** A slow `scan --with-cursor` reached the target after the restore had committed, and gave none of its 100 rows.

**Cause.** Such a scan takes its cursor first, and then reads as of that time. So the check of [1363](1363-scan-passes-restore.md) took it for a read of the past.

**Fix.** The Go client's snapshot and the gateway remember that the caller asked for the present (I10).

**Cost.** None.

**Test.** `TestScanWithACursorFromDuringARestoreDoesNotPassOverItsRows`, for the Go client, which the command uses.
