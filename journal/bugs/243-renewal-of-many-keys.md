# 243. An `Update` that locked very many keys starved

**How it showed.** An independent trial's `Update` of 100,000 keys beside 8 writers took 37 s and 9 runs. With 300,000 it had not committed after 40 s.

**Cause.** A renewal was one request for each key, so a pass took longer than a lock lasts.

**Fix.** One request renews all of an owner's locks in its range, and the answer's route says which keys that covered. `/v1/lock` does the same. An older node renews nothing, as before.
While calls were parked, a holder also went through all its locks every 20 ms. Now it looks only at those that somebody waits for.
The TypeScript client locks a thousand keys at a time, since a larger call might never end within `nodeTimeoutMs`.

**Result.** 300,000 keys committed in the fifth run, after 35 s. That is a single run, on four shared cores.

**Splits.** With 990,000 keys, ten runs in 200 s did not commit; another try committed in its seventh. Its own reads kept splitting the ranges, and a split dropped locks.
Now a range keeps its locks, and the new range's first holder gets those on the keys that moved, if it is on the same store, as it usually is. Waiters queue anew.

**Handoffs.** A lease that moved dropped its locks, and the balancer spreads the leases of new ranges. Now the command that ends a lease carries the renewed locks of the four oldest owners, as locks on spans.
Over 32 of one owner become a single span, so the command stays small. A node of protocol 3 would stop at the new field, so none go before the cluster is at version 4.

**Still open.** With that, two tries of 990,000 keys still had not committed after 200 s and seven or eight runs, on three cores that tests also used. Why those runs lost was not traced.
One cause is left for certain: a commit gives up its locks at its anchor for a place in the queue, which a split or a handoff drops, and such a commit took 4 to 12 s.
That is [bug 450](450-split-during-a-long-commit.md).

**What failed.** The commit gives up its locks at its anchor for a place in the queue, which lasts 3.2 s at most. With that renewed too, one try committed in its sixth run and one not in eleven, so the change was dropped.

**Cost.** Since the locks now hold, a writer of one of the keys waits for a whole run: 12 s there. After a handoff, writers of keys inside a joined span wait too. A split or a handoff goes through all its range's locks, and a range that is merged away drops its own. TypeScript still sends every key's name with each renewal.

**Tests.** `TestLongUpdateOfManyKeysIsNotStarved`, `TestLongUpdateGetsThroughWhileItsRangesSplit`, `TestSplitLeavesEachLockWithItsKeys`, `TestLongUpdateGetsThroughWhileItsLeaseMoves`, `TestHandoffCarriesOnlyRenewedLocks`, `TestHandoffCarriesLittleOfManyLocks`, and "many keys are locked in several calls".
The scene "many locks" in `test/clients` fails if TypeScript locks all keys in one call, since a thousand of them take its gateway 3.7 s.
