# 2351. One node's restart ended an import

**Seen as** "all nodes have stopped while it was undecided", though two of the three voters of the cluster's own tables had stayed up. It failed 6 of 20 runs of `TestRestoreThatTheRangesShowSucceedsThoughItsRecordWasPutBack`.

**Cause.** A new voter that learns no time from the others works out its own, by one read of the tables. That is late by as long as the read takes, and here the read waited out the restart of their holder. The voter then seemed younger than the job.

**Fix.** It reads twice, and takes the earlier result. Neither can be too early. `TestSlowAnswerMovesAVotersStartNeitherWay` holds both directions.
