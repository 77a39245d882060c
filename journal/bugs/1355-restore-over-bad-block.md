# Bug 1355: in a cluster of one, a restore over a bad block never ended

**Seen as** a job that stayed at `undoing`, and a cancel that never returned. Found by the tester of storage.

**Cause.** The restore failed with `damaged`. Its undoing then read the same block, only to measure the live rows beside the import's.

**Fix.** After damage, the search for an import's rows reads only what is stored above its position. If those rows are damaged themselves, the job is [named](1347-stalled-standby-healthy.md), and a cancel is [answered](1354-cancel-of-standby-hung.md).

**Cost.** None. The restore still fails, so such a backup needs a new cluster.

**Test.** `TestRestoreOverABadBlockEnds`.
