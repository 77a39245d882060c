# 249. A call that ran out of time could lose its reason

**How it showed.** `TestInitSaysWhenListedNodesDoNotCome` failed once on a busy machine: `init` said "no answer came in time", and not which node it had waited for.

**Cause.** By reading: a retry keeps the last error from before its context ended. But gRPC can see that the deadline has passed before the context's timer has run.

**Fix.** Those loops go by the deadline too.

**Cost.** None.

**Test.** `TestCallThatRunsOutOfTimeKeepsItsReason`.
