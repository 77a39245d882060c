# 276. `status` was healthy while an import held up all backups

**How it showed.** In the scene of [bug 275](275-stale-error-of-a-blocked-import.md), `status` had no problem. Its notes said only that the job was running, and that the last backup could not be looked for.

**Cause.** Only the job's owner knew that it waited for an operator.

**Fix.** The owner publishes the reason with the job's progress, and `status` reports it as a problem, with the remedy. That includes a decision that waits for the end of an upgrade.

**Test.** `TestImportThatWaitsForABackupIsAProblemAndEndsWithItsTrueCause`, also for a job that is cancelled meanwhile.
