# Several contended keys: rehearse, then replay

## The problem

`bench payments --shapes transfer` reads and writes two accounts drawn from Zipf 1.0, so the hottest is in a sixth of all transfers. It reached half of PostgreSQL's rate.
A trace of that account gave a turn of 5.3 ms: 2.2 for the other parts, 1.4 for the decision, 1.6 between holder and client, and 0.08 of evaluation.
[Early reads](hot-keys.md) did not help, since a second read first waited for the first to commit. A prototype tried tuning: a better anchor and fewer reads gained nothing, and
votes before they are durable, as a bound for commits in one round, gained 30%.

## The design

The client cannot order locks that it does not know of. So a run that meets a contended key goes on without locks, and the next one has all its rows before the function starts (X14).
The hottest key is then held for two round trips: one to read it, and one for the others.

Commits a second from 64 and 512 callers. Each is one run of 2 to 5 s, with three nodes and the driver on four cores of a shared machine, where one cell can differ by a third.

| Step | `transfer` |
|---|---|
| Before | 1,529 at 64 |
| Lock all other keys first, from cold to hot, and look at them again after the hottest | 2,865; 2,111 |
| Lock the cold keys in that second look, without waiting. Only contended ones come first | 2,697; 3,179 |
| A key counts as contended for that from 16 collisions a second, not 3 | 4,356 at 512 |

The first design thrashed. Whoever queued for the hottest key kept a lukewarm one meanwhile, so the queues formed there, where nothing can be batched: 14 turns a second were handed over in a client,
against 200 and then 585. Now most replays wait with no lock, which also bounds what overload can tie up. Those that do hold one go first, three times in four.

Two more changes moved counts, but no rate that we could tell from noise. A waiter that could not yet see the chain no longer goes first, which left 36 stalls a second of 62.
Heat counts only reads that are served. Under overload the key that was locked first had seemed the hottest, and four equal keys kept changing places, with 519 refusals a second.

The whole change (`607a9f08`) against its parent and PostgreSQL 18, there, with 512 callers and three runs of 2 s in turn:

| Shape | Before | After | PostgreSQL |
|---|---|---|---|
| `transfer` | 1,946, 1,102, 1,663 | 4,622, 4,325, 3,401 | 3,526, 2,388, 2,600 |
| `depot`: one account is always the same | 453, 202, 455 | 7,511, 6,031, 5,904 | 577, 466, 554 |
| `uniform`, where any difference should be noise | 9,482, 4,864, 6,668 | 13,483, 6,208, 9,478 | 5,086, 3,959, 3,799 |
| `bench hot` at 6,000 a second: commits' p99, ms | 15, 58, 64 | 16, 25, 91 | |

The p99 of `transfer` is still about 1 s at that load, against PostgreSQL's 0.3, since callers pile up at the hottest key.

## One state for every run

Locks may be lost, so they prove nothing about what a run sees.

| Option | Verdict |
|---|---|
| A lock promises that nothing is written below some time ahead | Saves the second round trip. But a handoff would have to wait that time out. Not built |
| Check the reads of the whole chain again | Several requests for each turn, which wait for the chain's own parts. Not built |
| Read the others as of the hot read, and have the holder compare timestamps and key hashes | Chosen (X8) |

We first thought it enough that no commit of the chain writes the run's other keys. But one of them may be doomed already: it read x, and another transaction has since read the old hot value and
changed x and y. A run that saw both the doomed write and y would see a write skew. Hence the one timestamp at which all reads must hold.

## What it does not do

- A transaction has one early key. Two of the same four keys still take about 450 commits a second there, against 350.
- Ranks stand beside ages, and do not replace them. `Begin`, HTTP, scans and slow functions cannot be replayed, and ranks alone do not prevent starving. `TestWaits` checks the two orders together.
  A wait in a client's batch is outside both, but has no lock.
- Heat stays behind when a lease moves, and takes about a second to come back.
