# 4263. A Go snapshot from `WithCursor` could lack a restore's rows

**Found by** reading, after [4271](4271-lookup-overtaken-by-a-restore.md).

**How it showed.** A snapshot of the present was taken during a restore. After the commit its scans failed with `span_busy`, but its gets, counts and fingerprints succeeded without the restored rows.

**Cause.** Only scans and lookups said that their time had been the present.

**Fix.** The snapshot marks the context of each of its reads. `History` does not heed that, and gives the versions up to that time.

**Test.** `TestScanWithACursorFromDuringARestoreDoesNotPassOverItsRows`.
