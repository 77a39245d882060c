# Bug 1352: one node whose log was not being read stopped the cluster's backups

**Seen as** a node that served requests, took the schedule's next job and never started it. Found by the tester of jobs.

**Cause.** Each line was written straight to standard error, so a full pipe stopped whoever logged: jobs, the mending of damage, and the watch for slow nodes.

**Fix.** One goroutine writes the log. Whoever finds it idle waits up to 250 ms for the line, so a sound log still has what came before a crash. Otherwise lines queue up to 1 MiB, and further ones are dropped and counted in the log.

**Cost.** A log that is not read loses lines. A crash can lose those that queued behind another.

**Test.** `TestLogThatIsNotReadStopsNobodyAndCountsItsLoss`.
