# 3160. After a restart, the imports that a rejoin gave up were reported as partly lost

**How it showed.** Nodes that started during a rejoin logged that an import was "neither whole nor absent". They also marked its job as failed, with the advice to import it again. The rejoin removed all its rows, as it should.

**Cause.** After a start, a node holds the latest commits in the status table against its ranges, to find disks that were put back. A rejoin fences its imports in the ranges first, and tells the table second. In between, that looks like a loss.

**Fix.** The check passes over a range that is giving up its writes. The table has been told before the range goes on.

**Test.** `TestRejoinOutlastsAPowerCutAtAnyMoment` now also looks at the import's job.
