# 1836. A panic in a job's other goroutines, or on a worker, ended the node

**Found by** a reading. No input is known that causes one, so the test plants it in the storage's client.

**How it showed.** The process ended. By reading, a worker's end looks like any other, so its task goes to the next node and ends that too. Only the loss of an owner counts against a job.

**Cause.** Panics were caught only on the goroutine that calls the runner.

**Fix.** The code of jobs and backups, and the router's walks over ranges, start their goroutines in a `panics.Group`, which brings a panic back to its waiter. Those that answer on a channel send it as an error.
It is caught in the runner's caller, in every call of the jobs' services, and in the mending of imports. The job then fails, or is parked if its owner panicked past the decision. A worker's panic past the decision is an error like any other, which the owner tries again.

**Not chosen.** Returning the panic from `Wait` as an error. Some callers pass over errors, and would have gone on with half a result.

**Left.** Goroutines that only renew a pin, poll an order or write the table of jobs are unguarded, since they read no input or backup. A panic while a range's log is applied still stops the node, as it must.

**Cost.** None.

**Tests.** `TestPanicAnywhereInAJobEndsNoNode`, `TestPanicReachesAWaiterThatPassesOverErrors`.
