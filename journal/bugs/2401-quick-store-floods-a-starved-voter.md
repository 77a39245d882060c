# 2401. A quick store floods a starved voter with elections

**Found by** a variation of `TestStarvedStoresElectWithoutAStorm` in which only one of the two stores that are left is starved. It is older than permits and than [bug 2400's fix](2400-late-leader-kept-its-range.md). It was seen only in simulated time, and is fixed once permits are on.

**Cause.** A store slows its timers by the time that its own loop loses, and the quick one loses none. A turn to campaign ends after 500 ms with or without an answer, so it starts 64 campaigns a second.
The starved store answers every poll, vote and claim in order, long after the sender has moved on. Timers double only from a range's fourth failed term, and stop at 30 s.

Single runs, with 150 ranges, one loop to a store, and no requests. Cells are the time until all ranges have a holder.

| Each message takes the starved store | And the other | As it was | With turns of 10 s |
|---|---|---|---|
| 20 ms | 20 ms | 32 s | not run |
| 20 ms | 10 ms | 156 s | 63 s |
| 20 ms | 0 | over 900 s | 862 s |
| 10 ms | 0 | 281 s | 57 s |
| 5 ms | 0 | 62 s | 17 s |

Longer turns were not kept. They leave the worst case, and a range that a request waits for takes no turn.

**Fix.** The starved store [tells its backlog](../decisions/cut-and-return.md). While that is over 250 ms the other has two turns, which last until they are answered, and its repeats and deadlines wait as long.
With 100 ms for each message, all 150 ranges have a holder after about two minutes, and 42 messages each.
