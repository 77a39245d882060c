# The whole main job: its microseconds, and its late reads

## The problem

The headline stood at 40,717 row operations per core-second, where a run with only lease moves does about 60,000. The targets of 60,000 and 100,000 are both still missed.

These runs are at machine size, with everything but the restores, on an idle 32-core AMD EPYC machine. They came before the changes below. Each was profiled or traced, so none is a headline. No request failed, and no answer was wrong.

| Offered | With | Seed | Wait for the host, s | Per core-second | p99 of reads; transactions, ms | Within the limits |
|---|---|---|---|---|---|---|
| 260,000 | A trace | 1921200683 | 6 | 44,334 | 10.5; 42.0 | No |
| 260,000 | A profile | 1198120802 | 6 | 44,010 | 9.7; 39.4 | Yes |
| 320,000 | A trace | 1072118093 | 4 | 48,082 | 11.7; 52.2 | No |
| 260,000 | A trace | 1677424466 | 1 | 47,693 | 9.2; 34.6 | Yes |
| 200,000 | A profile | 1423049238 | 1 | 44,134 | 8.3; 30.6 | Yes |

## Where each microsecond goes

`perf` sampled the nodes' stacks for all of the timed traffic, and each sample went to one kind of work. The floors are [the earlier estimates](datapath-cost.md), for 280,000 requests/s.

| µs for each request | At 200,000/s | At 260,000 | Floor | Above it | The parts at 260,000 |
|---|---|---|---|---|---|
| Replicating and applying | 4.9 | 5.4 | 0.9 | 4.5 | Messages, visits to replicas and the log's memory 3.0, inserts 1.1, the rest of applying 1.1, ticks 0.2 |
| Transactions at the holder | 4.4 | 4.5 | 0.4 | 4.1 | Decoding, checking and answering 1.8, some of it for timelines. Commits across ranges 1.4, others 0.9, locking reads 0.4 |
| Gets | 4.5 | 4.9 | 1.6 | 3.3 | Misses of the row cache 3.2. The range, its lease and the cache 1.7 |
| Flushes and compactions | 3.5 | 3.8 | 0.9 | 2.9 | Compactions 3.0 |
| Sleeping, waking and new stacks | 2.3 | 2.1 | | 2.1 | Go's scheduler 1.2, the reactor 0.6, stacks 0.2 |
| Sending to clients, and all receiving | 3.1 | 2.8 | 1.4 | 1.4 | Sending 2.2. On loopback that includes delivery, and waking the receiver |
| Imports and backups | 2.9 | 2.5 | 1.1 | 1.4 | Backups 1.2, most of it the full one. Imports 1.0, and clearing after both 0.3 |
| Timelines | 1.3 | 1.4 | 0.25 | 1.2 | |
| The kill and the cut-off | 0.7 | 0.6 | | 0.6 | Held and forwarded calls, and elections. Opening the store again takes 0.03 |
| Go's collector | 0.5 | 0.5 | | 0.5 | |
| Syncs, and sending to peers | 1.4 | 1.2 | 1.5 | −0.3 | |
| The rest | 0.5 | 0.4 | 0.2 | 0.2 | |
| **All** | **30.1** | **30.2** | **8.3** | **21.9** | Within those rows: the kernel 6.9, allocation 1.8 |

Lease moves and the purge have the same stacks as other entries. Two quiet runs at a third of the size, on a shared machine, differed by 4% with and without moves.

| Seconds of the run at 260,000/s | What runs | Nodes' cores | Of those, flushes and compactions |
|---|---|---|---|
| 0 to 16 | The full backup, on 0.8 cores | 5 to 7 | 0 to 1.25 |
| 17 to 29 | The import that aborts, on 0.8 | 7.5 to 9 | 0.25 to 2.25 |
| 30 to 45 | The kill, on up to 1.25; the return; the purge | 6.5 to 11 | 0.75 to 3.25 |
| 46 to 56 | The import that commits, on 1.1 | 7 to 10.5 | 0.75 to 3.25 |
| 57 to 64 | The cut-off, on up to 1 | 5.5 to 9 | 0 to 0.75 |

So events and compactions are 6.1 µs, which is most of the distance to a short quiet run. 60,000 allows 22.2 µs: it would be missed even if they cost nothing.
No part is over 11%, and we found none that a redesign of its own would remove.

## Where a read waits

A throwaway build stamped one request in 32 at each stage. "Late" reads are those between the 98th and the 99.7th percentile. The ranges are over the three traces.

| Mean, ms | All reads | Late reads |
|---|---|---|
| Until its goroutine runs | 0.4 | 0.6 to 0.7 |
| In the client's gap | 1.9 to 2.0 | 2.7 to 3.3 |
| Earlier tries | 0.03 to 0.05 | 0.7 to 1.3 |
| Until it is in the node's socket | 0.1 to 0.3 | 1.8 to 4.0 |
| Until the reactor sees that | 0.2 | 0.1 to 0.2 |
| In the reactor's queue | 1.0 to 1.1 | 1.5 |
| Until its answer is sent | 0.2 to 0.3 | 0.7 to 1.3 |
| Until its caller has that | 0.3 | 0.4 to 0.5 |

The node's stamps are those of the last packet before the answer. So a read that is held past its client's next packet shows in the fourth row, as does a stall of the node or of the workload's proxy. The trace cannot tell those apart.

One read in a hundred is sent twice, and those are 25 to 34% of the late ones. Without them the p99 would be 0.8 to 1.7 ms lower. Most seconds have a p99 of 9 or 10 ms at either rate.
The runs that missed the limit had a few seconds of 14 to 45 ms, in the parts of the run with imports and the most compactions.

## What was tried

These figures are from eight cores of an overloaded machine, with one or three small nodes at 55,000 to 170,000 requests/s. [Switches](datapath-cost.md#what-was-tried) changed every 200 ms. They are rough, and **no run at machine size has confirmed them**.

| Change | Nodes' CPU, % | Latency, ms | Verdict |
|---|---|---|---|
| **A request hurries a handoff at any step** | +1.7, with 500 moves/s on under two cores | Reads that are sent twice: median −0.8, p90 −1.4 | Kept |
| **A tick leaves a handoff urgent** | −0.3, −0.7, 0 | The same reads: median −0.3 | Kept |
| **Late answers have their own queue** in the reactor | −0.7, −0.6, −1.1, −0.4, 0, −2.4, −1.4 | Within the noise | Kept |
| Those three together | +2.7, +1.1 | The same reads: median −0.8, −1.0. All reads' p99 −0.1 in calm seconds | |
| **A compaction takes cores one by one** | Not measured | Not measured | Kept, on the reasoning below |
| Every handoff is urgent | +4.3 | Within the noise | Dropped |
| A busy range's is, from its start | +0.8, +0.8 | Nothing beyond the first row | Dropped |
| Each handle ends its gaps at a phase of its own | +3.8, −1.3, +0.9 | Reads' median −0.2 | Dropped |
| Gaps of 2 ms for 3 | +4.9, +1.8, +4.0 | Reads' median −0.6 | Dropped |
| Another runner joins once 1 ms of work is queued, before any has waited | +3.4, −0.3 | Reads' p99 −0.6, −0.6 | Dropped: [joining sooner](datapath-cost.md) has the same price |
| Once 2 ms are | −0.3 | Reads' p99 −0.4 | One run, with a stall in it. Worth a trial at machine size |
| `GOMAXPROCS` does not follow the load | +2.4, −1.5, +0.9 | Within the noise. A change stops the world for 0.13 ms at the median | Dropped |

### Handoffs

A handoff [was meant](pacing.md#handoffs) to leave the beat once a request waited for it. [It seldom did](../bugs/921-awaited-handoffs-kept-to-the-beat.md), and so a read could wait for two gaps between syncs.
In virtual time, with a disk that takes none, a handoff that keeps to the beat takes 4.1 ms. One that a read meets now takes under 0.5.

### Compactions

From seven young runs on, a compaction took four cores and no breaks. A merge into the lowest level lasts for several flushes, and on one overloaded node the backlog reached seven in each of three such merges.
Replicas flush in time with each other, so three nodes could ask for all 12 cores at once. It now takes a second core at nine runs, and all four at eleven, before writers are slowed. The cost is up to four more runs for reads meanwhile.

We also tried merging young runs with each other at six, not four. Two engines of 1.5 M shipments took turns in one process, with one node's share of the reads, for 1.5 M posts:

| Merging at | Compacted, MiB | Mean runs | CPU, s: writing | Gets | Timelines | All, with outcomes and exports |
|---|---|---|---|---|---|---|
| Four | 759 | 3.0 | 14.5 | 14.5 | 4.2 | 35.4 |
| Six, which had one flush fewer | 495 | 3.5 | 12.6 | 15.0 | 4.6 | 34.1 |

That is under 1% of a node's CPU, so it was dropped.

## Wrong guesses

- We expected the faults to be dear. Both together are 2%.
- We expected the rate to set the reads' p99. Their median and p90 are the same at 320,000 requests/s as at 260,000.
