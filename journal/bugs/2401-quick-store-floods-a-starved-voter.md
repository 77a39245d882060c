# 2401. A quick store floods a starved voter with elections

**Found by** a variation of `TestStarvedStoresElectWithoutAStorm` in which only one of the two stores that are left is starved. It is older than permits and than [bug 2400's fix](2400-late-leader-kept-its-range.md). It is open, and has been seen only in simulated time.

**Cause.** A store slows its timers by the time that its own loop loses, and the quick one loses none. A turn to campaign ends after 500 ms with or without an answer, so it starts 64 campaigns a second.
The starved store answers every poll, vote and claim in order, long after the sender has moved on. Timers double only from a range's fourth failed term, and stop at 30 s.

Single runs, with 150 ranges, one loop to a store, and no requests. Cells are the time until all ranges have a holder.

| Each message takes the starved store | And the other | As it is | With turns of 10 s |
|---|---|---|---|
| 20 ms | 20 ms | 32 s | not run |
| 20 ms | 10 ms | 156 s | 63 s |
| 20 ms | 0 | over 900 s | 862 s |
| 10 ms | 0 | 281 s | 57 s |
| 5 ms | 0 | 62 s | 17 s |

Longer turns were not kept. They leave the worst case, and a range that a request waits for takes no turn.

**Not tried.** A limit on the unanswered polls, votes and claims that a store has with each peer. Or the starved store could drop a range's queued message when a later one replaces it.
