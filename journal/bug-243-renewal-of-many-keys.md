# 243. An `Update` that locked very many keys starved

**How it showed.** An independent tester's `Update` of 100,000 keys beside 8 writers took 37 s and 9 runs. With 300,000 it had not committed after 40 s.

**Cause.** A renewal was one request for each key, so a pass took longer than a lock lasts.

**Fix.** One request renews all of an owner's locks in its range, and the answer's route says which keys that covered. `/v1/lock` does the same. An older node renews nothing, as before.
While calls were parked, a holder also went through all its locks every 20 ms. Now it looks only at those that somebody waits for.
The TypeScript client locks a thousand keys at a time, since a larger call might never end within `nodeTimeoutMs`.

**Result.** 300,000 keys committed in the fifth run, after 35 s. That is a single run, on four shared cores.

**Splits.** With 990,000 keys, ten runs in 200 s did not commit; another try committed in its seventh. Its own reads kept splitting the ranges, and a split dropped locks.
Now a range keeps its locks, and the new range's first holder gets those on the keys that moved, if it is on the same store, as it usually is. Waiters queue anew.

**Still open.** A lease that moves drops its locks, and the balancer spreads the leases of new ranges. `TestLongUpdateGetsThroughWhileItsLeaseMoves` shows that this alone starves it, and is expected to fail.
Locks would have to travel with the handoff, up to a million of them, which has not been tried. With splits fixed, one try of 990,000 keys still had not committed after six runs and 200 s, on three cores that other tests also used.
It may not be the only cause: with load splits off, the one run with renewals that ended in time lost too.

**What failed.** The commit gives up its locks at its anchor for a place in the queue, which lasts 3.2 s at most. With that renewed too, one try committed in its sixth run and one not in eleven, so the change was dropped.

**Cost.** Since the locks now hold, a writer of one of the keys waits for a whole run: 12 s there. A split goes through all its range's locks, and a range that is merged away drops its own. TypeScript still sends every key's name with each renewal.

**Tests.** `TestLongUpdateOfManyKeysIsNotStarved`, `TestLongUpdateGetsThroughWhileItsRangesSplit`, `TestSplitLeavesEachLockWithItsKeys`, and "many keys are locked in several calls".
