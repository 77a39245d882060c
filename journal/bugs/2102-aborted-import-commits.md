# 2102. An aborted import could commit after all disks were put back

**How it showed.** The disks were copied while an import was running or held, it was aborted, and the copies were put back. It then committed if the cluster had no backup ([K5](K5-abort-lost-with-all-disks.md)),
or if that was released while it could not be read ([1974](1974-abort-at-a-url-that-was-not-asked.md)).

**Cause.** Only the backups remembered the abort, and an import was allowed to outlast a stop of all nodes.

**Fix.** It [commits only in the run that began it](../decisions/imports-in-one-run.md).

**Tests.** `TestAbortOutlastsAllDisksBeingPutBack`, `TestCommitThatAStopOfAllNodesInterrupts`, `TestRevivedDecisionFailsThoughNoBackupCanBeRead`, `TestHeldImportOutlastsARestartOfOneNodeAfterAnother`.
