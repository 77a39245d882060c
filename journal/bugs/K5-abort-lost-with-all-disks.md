# K5. An aborted import could commit after all disks were put back

**Found by** a reading of the journal.

**How it showed.** Disks were copied while an import was undecided, it was aborted, and the copies were put back. It then committed in three cases.

| Case | Now |
|---|---|
| The abort was acknowledged before its marker had reached the backup | The abort waits for that, for up to 3 s. A marker that fails is tried again until a link lists the abort, also after a restart |
| The import was held, and the backup with the marker could not be read at its commit | The commit waits until it can, and `status` says why (I9). No range has promised yet, so no request waits with it |
| No storage outside the cluster took the abort | Unchanged |

**Cause.** Neither wait existed, so that storage which is down would hold nothing up.

**Cost.** An abort takes one write to each URL longer, or 3 s if one is down. After any restart of the node that takes the order, a held import commits only while all URLs can be read and their newest chains are sound.

**What no program can notice.** If the copies name no URL, every byte that the cluster can read afterwards is what a power cut at the moment of the copy would have left. After that, the import must go on, and a held one must commit.
The same holds for an earlier `history`, `--keep` or purge schedule that returns. Failing all undecided imports at each full restart would be safe, but a held import would not outlive a restart of a cluster of one.

**What is left by choice.** If the storage is down from the abort until the disks are put back, no marker is stored. An abort that failed for that would keep a replaced span closed to writes, or report a failure though its rows are gone, in every outage of the storage.

**Tests.** `TestAbortReachesABackupThatRefusedItAtFirst`, `TestAbortIsWithTheBackupOnceItIsAcknowledged`, `TestHeldImportAwaitsTheBackupThatMayHaveItsAbort`. `TestAbortOutlastsAllDisksBeingPutBack` shows the assumption.
