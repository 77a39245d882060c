# 1940. Some of a hot key's transactions waited ten times as long as the rest

**Found by** the testers' records of requests, as the rest of [K39](K39-hot-key-of-a-starved-cluster.md).

**How it showed.** Transactions on two hot keys waited up to 7.5 s in a healthy cluster, where their median was under half a second. A put of one hot key waited up to 6 s after a failover of 2.

**Causes.** A build logged every step at the hottest key. The waits that it traced were in bursts of lease moves.

1. A handoff drops the lock's waiters and the queued commit. [K43](K43-handoff-failed-a-hot-keys-queue.md) protected only chains of early reads. So the lease moved about once a turn, the lock went to whoever arrived first, and the oldest transaction lost its commit.
2. Sixteen early readers may pass a replay at its first lock. That bounds one wait, but a replay may queue dozens of times.
3. A put queued behind every older transaction, though it needs the lock for no round trip.

**Fixes.**

1. A holder with a waiter of over 0.1 s closes as in K43, and first keeps the lease for as long as that one has waited, up to a second. Moves that wait for this go in order.
2. Nobody passes a replay that is over 0.5 s older.
3. A lone write that has waited for 0.5 s goes next, up to 16 in a row.

In the simulator, 22 callers rewrote one or two of three keys for 10 s, two made puts, and twelve moved the leases. These are the longest waits, in seconds, in six runs of each build.

| Fixes | Two keys | One key | Put | Lease move |
|---|---|---|---|---|
| None | 7.4 to 11.9 | 3.9 to 10.9 | 1.0 to 4.6 | 0.5 to 1.0 |
| 1, with moves in any order | 4.5 to 7.1 | 1.7 to 3.1 | 1.1 to 2.3 | 2.7 to 3.5 |
| The same, and 2 | 1.9 to 2.8 | 1.4 to 2.9 | 1.1 to 1.7 | 2.3 to 4.0 |
| All | 2.1 to 3.1 | 1.6 to 3.0 | 0.6 to 0.8 | 2.0 to 2.8 |

**Cost.** Such leases moved a third as often. A draining node may keep one for up to 1.5 s more. No message has changed.

**Tests.** `TestNoTransactionStarvesWhileHotKeysLeasesKeepMoving`, `TestPutDoesNotWaitForALocksWholeQueue`.
