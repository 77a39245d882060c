# 510. A TypeScript call never got an answer that took longer than `nodeTimeoutMs`

**How it showed.** The ledger mix through the TypeScript client, on a machine with ten times more threads than cores and a `nodeTimeoutMs` of 1 s.
Half of the requests failed after their whole minute, on a healthy cluster.

**Cause.** Every try had the same time. Once the program was a second behind, each copy timed out and was sent again, which kept it behind.

**Fix.** After a failure, a try also gets as long as its call has taken so far. The Python and Java clients do the same.

**Cost.** A call that meets two silent nodes in a row waits twice as long for the second.

**Test.** The scene "slow answers" in `test/clients`.
