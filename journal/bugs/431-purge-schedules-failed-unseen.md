# 431. Rows stopped expiring while `status` was healthy

**Cause.** `status` did not read the schedules of purges, so one that failed or was suspended showed only in `purge schedule list`.

**Fix.** Both are problems. A schedule keeps its failure until a purge succeeds, since a long purge that fails is followed by the next within seconds.

**Tests.** `TestFailingPurgeScheduleIsAProblemUntilAPurgeSucceeds`, `TestPurgesWhoseEndsWereLostDeleteNothing`.
