# 184. Running restores and backups failed under client load

**How it showed.** Beside 3,000 HTTP callers on three small nodes, 9 to 24% of the restores and some full backups ended `failed` with `overloaded`, against P10. Found by an independent trial.

**Cause.** Jobs share their node's router with its HTTP and gRPC callers. A job's own reads of users' keys counted as new calls, and were failed with those.

**Fix.** The router takes every call and transaction under a job's context for begun work, so no job has to mark its requests.

**Test.** `TestOverloadFailsNoCallOfAJob`, and the trial's script on real nodes.

**Cost.** A job's few reads go before waiting clients' calls. Each call looks a value up in its context.
