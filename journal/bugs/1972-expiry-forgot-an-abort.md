# 1972. An expiry deleted the record of an abort, and the import then committed

**Found by** the tester of the operator's tools.

**How it showed.** A held import was aborted, and all disks were put back to before that. The next backup began a new chain, and an expiry deleted the old one. `import commit` then succeeded, and a restore had the rows.

**Cause.** An abort's marker went with any chain that listed the abort. After disks go back, those two are its only records.

**Fix.** No marker is deleted, since disks of any age may be put back. An expiry first gives a marker to each abort that only links have, so it holds in either order.

**Not chosen.** Deleting a marker once a later chain lists the abort too. The disks may go back after that.

**Test.** `TestAbortOutlastsTheLinksThatListIt`. It replaces the end of `TestAbortIsRecordedWithTheBackupAheadOfAnyLinkThoughItsStorageHangs`, which required the deletion.

**Cost.** One file of some tens of bytes stays at each URL for each abort. An expiry on full storage fails if it has a marker to write. An expiry by a node of `c0f6c2cb` still deletes markers.
