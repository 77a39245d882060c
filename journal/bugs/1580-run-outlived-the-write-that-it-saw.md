# 1580. A run that had read a failed transaction's write could commit

**Found by** a tester, whose check of a record under faults showed it once.

**How it showed.** A run of `Update` read a write early, and that transaction failed. Another client wrote the same bytes, and the run committed. The result was serializable, but the manual says that such a run is thrown away.

**Cause.** The run's commit, and its check before it returns, compared only values.

**Fix.** An early read names its source: a commit in the log by its timestamp, and a queued one by its ID. The key must have that version, or that ID must have committed. Both are stored, so the check outlasts a lease move.
A queued commit is read early only at its anchor, since a split could part any other key from its outcome. Nodes and clients of the last release ignore the source, and compare values as before.

**Cost.** A lookup of an outcome, if the source has applied by the time of the commit. A run that reads on or returns after reading a queued write takes one more round trip.

**Tests.** `TestRunThatSawAFailedWriteIsThrownAwayThoughItsValueCommits`, `TestCommitAfterAnEarlyReadNeedsThatVeryWrite`.
