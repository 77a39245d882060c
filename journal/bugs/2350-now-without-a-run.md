# 2350. A holder told the time before it had a run

**Seen as** a `conflict` for `AsOf(Now())` as the first call after a stop of all nodes, in 8 of 10 runs of `TestFirstCallAfterAStopOfAllNodesBelongsToTheNewRun`.

**Cause.** `Now` asks each range's holder for its time. That request was not among those that need a run (M2), so it was answered first, and the client stamped the time with the run that had ended.
A holder without the members' lease answered it too. The test had passed only while the run was drawn sooner than the ranges elected.

**Fix.** Such a request needs what a read needs, unless it is part of work that has begun.
