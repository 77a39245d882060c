# 462. A range was out for 21 s beside two damaged replicas and a sound one

**How it showed.** Two replicas waited for slow copies, stuck at a collection that met their bad blocks. After a restart of the third, the range served only for moments.

**Cause.** Each time that the sound replica was elected, the balancer handed the lease on within 20 ms, since a stuck follower acknowledges and so looks ready. That one could not apply its lease record, and yielded up to a second later.
The two also stood for election before the sound one.

**Fix.** A damaged follower asks for its copy as it backs a new leader, which then refuses it the lease. It stands for election last. A split goes by the same request, which closes the gap that 387 left.

| Wait for three reads and writes | Before | Standing last | And refused the lease |
|---|---|---|---|
| After the sound node's restart | Up to 21 s | Up to 9 s | 2.4 to 3.3 s |
| After an order to move the lease | 1 s | 1 s | 20 ms |

**Tests.** `TestTwoDamagedReplicasAndARestartOfTheSoundOne`, `TestTwoDamagedReplicasAndLeaseMoves`.
