# 221. A held import could be committed after its abort was lost

**How it showed.** The runbook said so: after `recover`, "a held one is still held, even if it had been aborted". `import commit` then made its rows appear, in the cluster and in restores.
The same happened after all disks were put back, though a backup listed the abort.

**Cause.** The fix of [bug 144](144-lost-abort.md) took a new order to commit for enough. But whoever gives it may not know of the abort, and counts on being refused (P6).

**Fix.** An import that was held when the cluster's own tables lost history is cancelled. A node that has started since an import began asks the backups before it commits it.
That also reads older chains if the newest began after the import, since the first backup after a put-back starts a chain that lacks the abort.
The tables' ranges told of a loss only while they had its history, for an hour. They now do so for good, since a range that is down may hold a job up for longer.

**Cost.** Held imports must be run again after such a recovery. After a restart, `import commit` waits up to 10 s for backup storage that is down.

**Limit.** After all disks are put back, it commits unless a backup that can be read has the abort. To fail for storage that is down would abort a held import after any rolling restart. This is among the README's known issues.

**Tests.** `TestHeldImportWhoseAbortWasLostDoesNotCommit`, `TestImportThatWasHeldAtARecoveryEndsByItself`, `TestLossIsRememberedBeyondTheHistoryOfTheClustersOwnTables`.
