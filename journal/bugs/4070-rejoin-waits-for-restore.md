# A rejoin waited for ever for a restore

**Found by** an independent tester.

**How it showed.** The primary was fenced while a restore of all keys deleted later outcomes under own IDs. Its rejoin never began.

**Cause.** The rejoin waited for the job, and the job for the cluster to take writes.

**Fix.** The job says that it waits for writes, and the rejoin does not wait for such a job. The job goes on after an `unfence`, and ends after a rejoin.
Its deletions could not pass the stop, since a switch rests on there being no later commit. Nor are they left out: a range passes over the old outcomes only while it has its record of the restore.
So the rejoin deletes what was left at the shared time. That also covers deletions that the rejoin itself gives up.

**Test.** `TestRejoinGoesOnBesideARestoreThatTheFenceHoldsUp`.

**Cost.** An old primary that has ever restored all keys reads its outcomes under own IDs once in each rejoin.
