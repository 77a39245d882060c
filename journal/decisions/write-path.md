# What a flatter write path gains

## The problem

The 7% of requests that write took [almost half of the nodes' CPU](datapath-cost.md). The plan was to allocate nothing for an entry, which was expected to save 4 to 6 µs of a request's 33.

## How it was measured

All figures are from six cores of a machine with much other work, unless they say otherwise.

- **Side by side.** `BenchmarkTransaction` in `node/server` runs three nodes with 1,500 ranges and a client in one process. Two builds ran at once under `perf`, with `-cpu 2` and `GOGC=400`.
  Copies of one build differ by up to 5%, and by about 2% once divided by the samples of the client's own code. The set-up and the disks in memory are in the samples.
- **Switches.** [Variants drawn at random](datapath-cost.md#what-was-tried) every 100 ms, in a cluster with 300 ranges, 40,000 requests/s and 100 lease moves a second. One run resolves about 1%.
  These are five runs. A sixth, whose clients fell behind for good, is left out.

## What was tried

| Change | Side by side, for a post | Nodes' CPU by switches, % | Verdict |
|---|---|---|---|
| **The poller's gate closes** after a runner has parked | | −5.3, −3.7, −4.3, −3.4, −1.8 | Kept |
| **A second runner ends** when it has no task, and does not nap | | −0.8, −3.2, −2.3, −3.9, −1.6 | Kept |
| **Followers apply in clumps** | Inserts take 5 to 14% less | −3.0, −5.6, −5.0, −3.1, −4.4 | Kept. The switch overstates it, since work moves into the periods without it. We believe 1% |
| **A calm leader glances** in place of most ticks | Ticks take 20 to 30% less | Within the noise | Kept. Ticks weigh more where ranges are many and each has few writes |
| **A request is decoded in two allocations** | Decoding takes a quarter less | Within the noise | Kept |
| **Fewer misses:** the search for a range prefetches two steps ahead, and a visit waits for three lines fewer | The search takes a third less | Within the noise | Kept |
| **A new runner grows its stack once** | | The same. In a profile, growing fell from 1.0 to 0.3% | Kept |
| **Entries are values,** and messages come from a pool: 16 allocations fewer | Nothing | | The values are kept, so that a clump lies together. The pool was dropped again, by the commit "Drop the pool of range messages" |
| An idle runner leaves the sockets to one that is at work | | −1.1, +0.6, −3.6, +0.3, +0.8 | Dropped |
| Runners never yield | | +0.6, +3.0, +0.8, +2.4, +2.0 | Dropped |
| Another runner joins after 1.5 ms, not 1 | | −2.8, −0.7, −2.9, −2.0, −3.6 | Dropped: reads have no room for the wait |
| The reactor's watch comes every 40 ms, not 10 | | −0.9, −1.2, −0.3, −2.3, −2.0 | Dropped: a task that meets the disk would hold up the others as long |
| Packets as far apart as syncs | | −1.6, −0.6, −0.3, −2.8, +1.2 | Dropped |
| Profile-guided compilation | 193 and 213 µs, against 199 and 203 | | Dropped |
| Code on huge pages | 169 and 173 µs, against 170 and 178 | | Dropped |

All that was kept but the first two rows, in two pairs of runs:

| CPU of three nodes and the client, µs | Before | After | Allocations |
|---|---|---|---|
| Post | 206; 204 | 193; 194 | 92 became 70 |
| Hand-over | 546; 557 | 530; 509 | 335 became 280 |

The switches then ran three times at machine size on an idle 32-core machine, at 240,000 requests/s with lease moves and no other events. One run resolves 0.7%.
No change that was kept moved the reads' p99 by over 0.3 ms, or the transactions' by over 1.

| Change | Nodes' CPU, % |
|---|---|
| The gate | −6.5, −7.9, −7.6 |
| Clumps, overstated as above | −5.2, −6.0, −6.9 |
| No nap | −1.4, +0.1, −1.0 |
| Glances | −0.3, −1.6, +0.7 |
| Decoding | −1.2, +0.2, −0.8 |
| The search and the stack | −0.1, −1.3, +0.2 |
| Dropped: leaving the sockets to a runner at work | +0.5, +0.8, −0.6, and up to 0.6 ms for reads |
| Dropped: joining after 1.5 ms | −2.0, −2.4, −0.8, and up to 0.6 ms for reads |

**The gate.** An idle reactor sleeps in Go's poller, behind a second epoll instance. That was armed for one event, but nothing took the event, so it stayed armed.
From then on each packet also woke a thread of Go's. It showed as a nested epoll under `runtime.netpoll` in a busy node, which should have had nothing to do there.
The earlier trials of how runners sleep were made with this fault.

**Clumps.** A leader's appends repeat an old commit index until 6 KiB of entries or half a second have passed. Raft allows any lower one. A handoff, a change of state and a quiet second tell the followers everything, as before.
The cost is that a successor first applies up to a clump.

**Glances.** A tick rebuilt the lease's quorum and each follower's standing, five times a second for each busy range. If the last one found all well, and only entries have come since,
the leader now checks its cover and its followers' positions, and gives the holder its upkeep. A whole tick still comes every second, and at any other event.

## Not built

Each is an estimate from the profile, of the nodes' CPU in the main job.

- Keeping the second follower's acknowledgement for the leader's next visit: 0.5%, for state that two threads would share.
- Storing outcomes only with the applied index, like parts: 1%, most of which clumps already take on followers.
- Fewer beats for a transaction. With all stores' syncs in step, a round would wait 3.4 ms at most, for 4.9, and about as long on average.

## Wrong guesses

- **Allocation is not the cost.** When it went, the time showed up in the next code to touch the same memory. Compiling better did not help either. What helped was to leave out a wake-up, a tick or a miss altogether.
- A hand-over costs the nodes over three times a post, so its 1.5% of the requests are about half of the writes' cost. It has five entries. Fewer of those would gain more than any change to how one is replicated.
