# Bug 144: after `recover`, an aborted import committed by itself

**Seen as** 300,000 rows of an import whose abort had been acknowledged and backed up, in the cluster and in restores. `backup imports` then listed only its commit.
Found by an independent trial of the tools.

**Cause.** The survivor had the job as running, so it was adopted like any other. The audit let a later chain replace every line but a commit.

**Fix.** Rule I9: rows appear only on an order that is newer than the last loss of the cluster's own tables.

| The job was | Now |
|---|---|
| Running when those tables were recovered, or were found to have been put back | It fails, unless some range shows its rows. The record as of that time says whether it ran, so no format changes |
| Held, with a promise in some range | It is cancelled. It used to be committed, though an abort may have followed the lost order |
| Running when all disks were copied | Nothing in the cluster can tell. A job that is adopted asks the URLs that the cluster backs up to, and fails if one lists it as aborted |
| Held | See [bug 221](221-held-import-outlives-its-abort.md) |

**Cost.** A recovery of the cluster's own tables fails every running import and restore, and a commit that only lost replicas had learnt is now lost. Each commit asks one more range.
An adopted job reads the newest chain of each URL, and waits up to 10 s for storage that is down.

**Limit.** After all disks are put back, the job goes on if no backup has its abort. The cluster cannot tell that from a power cut, which jobs outlive. `TestAbortOutlastsAllDisksBeingPutBack` is expected to fail.
For a backup that cannot be read, see [bug 176](176-lost-abort-with-storage-down.md).

**Tests.** `lostabort_test.go` in `internal/jobs/restore`.
