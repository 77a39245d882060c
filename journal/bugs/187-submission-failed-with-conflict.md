# 187. A job's submission failed with `conflict` when its node stopped or ran out of time

**How it showed.** Found by reading, in search of the import of [bug 80](080-long-calls.md) that failed so amid a restart. A test then showed it.

**Cause.** A change to the table of jobs has its node's context and 10 s. If those end between two tries, `Update` returns the last try's conflict. The client asks another node only after `unavailable` or `outcome_unknown`.

**Fix.** Such a change is `unavailable`. A running job's own changes were always tried again.

**Test.** `TestSubmissionThatItsNodeStopsBetweenTwoTriesIsUnavailable`.

**Cost.** None.
