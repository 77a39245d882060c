# K5. An aborted import could commit after all disks were put back

**Found by** a reading of the journal.

**How it showed.** Disks were copied while an import was undecided, it was aborted, and the copies were put back. It then committed in three cases.

| Case | Now |
|---|---|
| The abort was acknowledged before its marker had reached the backup | The abort waits for that, for up to 3 s. A marker that fails is tried again until a link lists the abort, also after a restart |
| The import was held, and the backup with the marker could not be read at its commit | The commit waits until it can, and `status` says why (I9). No range has promised yet, so no request waits with it |
| The storage was down | The abort does not report success: see below |
| The cluster backs up to no URL | Unchanged |

**Cause.** Neither wait existed, so that storage which is down would hold nothing up.

**Cost.** An abort takes one write to each URL longer, or 3 s if one is down. After any restart of the node that takes the order, a held import commits only while all URLs can be read and their newest chains are sound.

**What no program can notice.** If the copies name no URL, every byte that the cluster can read afterwards is what a power cut at the moment of the copy would have left. After that, the import must go on, and a held one must commit.
The same holds for an earlier `history`, `--keep` or purge schedule that returns. Failing all undecided imports at each full restart would be safe, but a held import would not outlive a restart of a cluster of one.

**Storage that is down from the abort until the disks go back** stores no marker, and no later check can tell. So such an abort is not reported as a success.
It takes effect and frees its span as before, and its job ends. The call then asks a node to see the marker at every URL, and fails with `outcome_unknown` until one can.
That costs an error, after 6 to 11 s, for each abort during an outage of the storage, and one more request to each URL otherwise. A node of an earlier release makes no such check.
Keeping the job unfinished was not chosen: a recovery and a promotion cancel jobs too, and must not wait for the storage.

**Tests.** `TestAbortSucceedsOnlyOnceTheBackupHasIt`, `TestAbortReachesABackupThatRefusedItAtFirst`, `TestAbortIsWithTheBackupOnceItIsAcknowledged`, `TestHeldImportAwaitsTheBackupThatMayHaveItsAbort`. `TestAbortOutlastsAllDisksBeingPutBack` shows the assumption.
