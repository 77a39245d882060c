# 1305. Python's `update` committed twice if a signal's handler raised

**Found by** the tester of the Python and Java clients.

**How it showed.** A job's time limit fired while the client waited for a commit. The exception vanished, the function ran again, and a deposit of 100 left 200.

**Cause.** Any exception in a step was noted as a lost node, also in the commit's step, and a lost node meant another run. A handler's `TimeoutError` was even taken for the end of the client's own wait.

**Fix.** A run is repeated only for a failure that the client itself has noted, and a commit notes one only on a node's refusal, or on the outcome `aborted`. Any other exception comes out, with the transaction's ID as a note if its commit was sent.
Callers wait on a `SimpleQueue`, since an exception at the wrong moment can leave a `Future` or a `Condition` locked.

**Tests.** The scenes `cancelledRead` and `cancelledCommit` of `TestRules`, for every client. Python's driver sends itself a real signal.

**A second try.** A tester of the fix had the handler raise the `WaybillError` of a call of its own, which passed for the commit's refusal. A commit now knows its own failure by identity. The scene `handler` of `TestPythonsHabits` shows it.
