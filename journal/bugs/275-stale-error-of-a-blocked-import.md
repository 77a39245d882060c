# 275. An aborted import kept the error of an earlier wait

**How it showed.** Suspected first, then shown by a test. After all disks were put back, a decided import waited for a backup URL that could not be read. Once it could, the import was rightly aborted.
But it ended with `unavailable`, and with the advice to make the URL readable or to release it.

**Cause.** The wait was returned as the job's failure, and the undoing then waited in its place. A job keeps its first failure.

**Fix.** The owner waits where it is, and shows the reason as the job's progress. The job then goes on as if the URL had been readable at once. It can also be cancelled meanwhile, which takes effect after the wait.

**Test.** `TestImportThatWaitsForABackupIsAProblemAndEndsWithItsTrueCause`.
