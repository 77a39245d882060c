# 362. An abort was lost with all disks until the next link listed it

**How it showed.** A held import was aborted, and all disks were put back to before that. It could then be committed, though the cluster had a backup URL.

**Cause.** Only a link recorded an abort, up to a schedule's whole interval later.

**Fix.** An abort leaves a marker at each backup URL. See [the decision](../decisions/imports-and-lost-history.md#an-abort-is-marked-with-the-backups).

**Test.** `TestAbortIsRecordedWithTheBackupAheadOfAnyLinkThoughItsStorageHangs`, `TestRestoreThatExpectsAHeadRefusesAChainThatLostItsEnd`.
