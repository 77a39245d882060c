# 70 to 73. Transactions starved with no fault

**How it showed.** Found by review.

| Bug | |
|---|---|
| 70 | With 128 callers that each locked one key and wrote two more in other ranges, the median `Update` took 6.5 s |
| 71 | A steady stream of parts starved a write, a locking read, an `Exec` on several keys, and a split |
| 72 | A lock did not hold against writers with a lock elsewhere, against an `Exec` that had queued for another key, or for over 3.2 s |
| 73 | Of 200 transactions over the same 100 ranges, 29 committed in 45 s |

**Cause.** Each kind of waiter had its own rule for who gives way, and most had none that stopped newcomers. A transaction's age at its parts was that
of its last run. The commit queue goes by arrival and parts by age, so waits formed circles, which a timer of 500 ms ended. An attempt that had
yielded sent all its prepares again.

**Fix.** One rule, in `txn/turns.go` (X10, X12). Whoever waits for a part keeps younger parts off its keys for as long as its call is there. Locks
hold against every younger write. An attempt's parts count as no younger than the commits ahead of it. One that has yielded sends that part ahead
alone, where it may wait since it holds nothing, or lines up at its anchor again. A run that has taken over a second renews its locks.

**On the way.** The seeded test of shapes found two more causes at once. A locking scan that lost its snapshot, or was cancelled, never gave back
that page's lock. And a committed part waits for undecided ones that share its key, so an attempt could wait for an older one by way of it.
Letting older attempts abort younger ones was considered, and dropped: each abort would cost a replicated bar.

Once it also split and imported, it found that a prepare whose caller had gone kept a lock that came to it meanwhile.

**Result.** The 128 callers of bug 70 now take a median of 1.1 s and at most 1.4 s, on real processes. They make 120 calls a second and 4 callers make 204, so more
callers do still lower the throughput of such transactions: each needs 3.7 runs, against 1.8.

**Cost.** `bench hot` on three shared cores, three alternate runs: 3,340 to 3,780 interactive commits a second, against 3,180 to 3,750 before. At 3,000 a second their
p99 was 33 to 45 ms, against 27 to 36; at 1,000 it was 14 to 15, against 33 to 53. A second attempt takes one more round of replication. A younger part now yields to a first run's lock too. A function that hangs in its fourth
run can keep its locks for twice its longest run. Nodes of the last release ignore the new fields, and so may still wait for the timer during an upgrade.

**Tests.** `test/sim/turns_test.go`, `store/turns_test.go`, `TestEveryShapeOfTrafficGetsThrough`.
