# 951. A lease goes to a replica that has yet to apply its log

**Open.** Requests wait. None failed in the runs below.

**How it shows.** `bench fullnode --rows 6000000 --duration 2m --rates 15000 --handles 4`, on five cores. Reads' p99 was 22 ms during the absence, and 15 s during the 46 s of the return.

**Cause.** A holder hands off to a follower that has the whole log and has applied the descriptor. A node that missed an import gets its entries much sooner than it applies them.
The holder has stopped by then, and nobody serves the range until the new lease record is applied, behind all those entries.

**Tried.** One run each, with `--rows 2000000 --seed 7` on a busy shared machine, ended after the return and so without the final audit.

| Variant | The return | Reads' p99 meanwhile |
|---|---|---|
| As it is, with 500 lease moves a second | 14 s | 5.0 s |
| As it is, with only the moves of balance | 9 s | 3.0 s |
| No lease to a store while the holder's store sends it shelved entries | 12 s | 5.8 s |
| The leader repeats its claim until the follower says that it has applied the last slow entry, and hands off only then | 7 s | 0.3 s |

The last is the likely fix, but is not whole: the test below still fails with it. A follower reports a slow entry as applied once it has begun on it.
Repeated claims also keep a turn to recall followers, so a follower that cannot apply might hold up other ranges.

**Tests.** `TestLeaseMoveToAStoreWithABacklogDelaysNoRead` is expected to fail. `TestLeaseMoveBesideAStoreWithABacklogDelaysNoRead` moves the lease to the other follower, and passes.
