# 1131. Lease moves fail a hot key's commits, whose second runs then each go alone

**How it showed.** [The fleet's](../measurements/fleet-main-job.md) slowest transactions took 37 and 13 s. The two worst of the first run fell due as a new key became the hottest, and ended soon after it had cooled.
A stall alone does not do that: in the simulator, no transaction waited much longer than the stall had lasted. But the workload moves the hottest key's lease about six times a second.

**Cause.** A handoff carries neither the key's lock nor its queue of commits, each of which has read the one before. So many of them conflict, and the more the slower commits are.
Each second run then asked for the lock alone, and kept it for a round trip.

**A partial fix, taken out again.** In `62b72e9d` a second run joined its client's batch, ahead of the first runs. The conflicts remained.

The simulator had six nodes, and 860 transactions a second on one key from 24 handles, for 30 s. A fifth crossed ranges. The pause between moves was 0.1 s on average.
Each cell has the median of five seeds, and their range.

| Round trip, sync | | Runs of a transaction | p99, s | Slowest, s |
|---|---|---|---|---|
| 12 ms to clients and 22 between nodes, 60 ms | No moves | 1.00 | 1.7 (1.7–1.8) | 2.2 (2.0–2.4) |
| | Moves | 1.56 | 16 (12–26) | 23 (17–36) |
| | Moves, and the fix | 1.56 | 12 (6–17) | 20 (13–30) |
| 7 and 12 ms, 30 ms | Moves | 1.33 | 2.0 (1.9–3.3) | 3.9 (3.1–5.2) |
| | Moves, and the fix | 1.28 | 1.5 (1.2–2.4) | 2.7 (2.2–3.8) |

With round trips of 3 ms and syncs of 2, the slowest took 0.3 s either way. On the first fleet, commits queued for 100 to 300 ms.

**Why it went.** It lengthened a hot key's wait after a failover, which showed when `TestHotKeysBacklogWaitsNoLongerThanTheFailover` passed its 3 s once. With one lock, and the other range's holder lost, the longest wait was
1.9 s (1.7–2.4) in 44 runs before it, 2.5 s (1.9–3.0) in 39 with it, and 1.9 s (1.7–2.2) in 13 with only that commit undone. We had tuned it on lease moves alone.

**Not chosen.** Batching third runs too gained no more, and would cost them their longer locks. Six runs that read early, in place of three, were worse in one trial.

**What remained** was fixed as [K43](K43-handoff-failed-a-hot-keys-queue.md). It needs commits across ranges: over 4 s of the first load with moves, a transaction took 1.33 runs, and 1.01 if none crossed (two seeds each).

**Test.** `TestLeaseMovesFailFewOfAHotKeysQueuedCommits`.
