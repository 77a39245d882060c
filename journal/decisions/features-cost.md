# What permits and hedged reads cost, and where each microsecond goes

## The problem

Lightly loaded nodes used [25% more CPU](../measurements/permits-and-hedges.md) than `7f87533c`, where 3% is allowed. And [separate runs](separate-runs.md) had gained the main job 8.5%, which its total did not show.

**The first is down to 5%. The second is explained, and not won back. The main job's target of 60,000 is missed.**
The runs are from an idle 32-core AMD EPYC virtual machine. A throwaway build had [switches that change every 200 ms](rounds.md#how-it-was-measured), which were off unless named.

## A light load

**Wrong guess:** that most of it came with [shorter waits for batches](rounds.md). A handle of the `calm` scene makes 125 calls a second, so it never held a batch, and its nodes never poll.
Counting packets on simulated time found [bug 2740](../bugs/2740-resolutions-taken-for-silence.md). These are the packets between 12 nodes, during 12,000 requests in 2 s.

| | Permits and hedges off | On, with the bug |
|---|---|---|
| Entries, their acknowledgements, and parcels | 5,082 | 5,093 |
| Heartbeats | 1,536 | 1,536 |
| Requests for permits, and answers | 190 | 1,567 |
| Hails, and answers | 0 | 3,189 |

The test of the fix has fewer ranges. There it took the packets for each request from 0.99 to 0.74, and the inquiries from 75 to under 5.

| `calm`, nodes' µs a request | `7f87533c` | With the fix |
|---|---|---|
| The first build, one pair | 450 | 448 |
| A later one, with the repairs of handoffs, in turn on two halves of the machine | 398; 417; 406 | 428; 419; 445 |
| The same with four threads for each node, where the scene has two | 338 | 359 |

The medians of the second row are 5% apart, so **the limit of 3% is still missed.** What remains is probably the permits' own packets: about 30 requests a second from each node, and their answers.

Go's monitor thread took 13 to 18% of such a node's CPU in profiles on a busy machine, in both releases. Each system call after a rest has it poll every 20 µs for a while.

| Tried with a switch, on three nodes of a busy machine, which resolves 2.5% | Nodes' CPU, % | Verdict |
|---|---|---|
| A timer slack of 0.5 ms for that thread | −6.8, and 0 in the main job | Dropped: setting it takes a privilege |
| The reactor naps on its own thread with only two processors, too | +0.2 | Dropped |

Two tries to time these on the idle machine failed, by a mistake in the script. Their whole runs of 50 s, with each switch on for half of the time, took 366 and 370 µs. Those were longer than the runs above, so they prove nothing, but the trial is worth repeating.

## The main job

`perf` sampled the nodes' cores at 199 Hz, in one run for each column. The figures are µs a request. The last column has lease moves and no other events, and the switches of the next table.

| | `7f87533c`, 230,000/s | Protocol 7, 230,000/s | 300,000/s | Quiet, 280,000/s |
|---|---|---|---|---|
| Replication; inserts | 4.9; 1.1 | 5.5; 1.1 | 4.6; 1.0 | 3.4; 0.8 |
| Commits, locking reads and parts | 4.0 | 5.3 | 4.2 | 3.3 |
| Gets: the tree; the rest | 2.9; 1.9 | 2.6; 2.3 | 2.4; 2.0 | 2.2; 1.7 |
| Timelines; transactions' reads of the tree | 1.6; 0.5 | 1.6; 0.6 | 1.6; 0.5 | 1.4; 0.4 |
| Decoding, admitting and answering | 2.1 | 2.2 | 1.8 | 1.7 |
| Packets to clients; to peers; receiving | 2.9; 0.8; 0.6 | 3.0; 0.8; 0.6 | 1.9; 0.6; 0.5 | 1.9; 0.5; 0.4 |
| The log's writes and syncs | 1.2 | 1.1 | 0.7 | 0.8 |
| Sleeping and waking | 2.5 | 2.5 | 1.8 | 1.5 |
| Compactions; flushes | 3.5; 0.9 | 1.9; 0.5 | 1.5; 0.5 | 1.8; 0.4 |
| Backups; imports | 1.2; 1.2 | 1.6; 0.7 | 1.2; 0.5 | |
| The collector; the rest | 0.5; 1.0 | 0.6; 1.2 | 0.5; 0.9 | 0.3; 0.3 |
| **All** | **35.2** | **35.6** | **28.4** | **22.7** |
| Row operations per core-second | 38,127 | 37,796 | 45,403 | 55,984 |
| Cores that the host took | 3.5 | 3.5 | 0.3 | 0 |
| Within the limits | No | No | No | Yes: p99 of 9.0 and 32 ms |

Separate runs do save 2.5 µs, and keeping `Settled` in a replica's shape 0.3. Three things take that back.

- **A backlog from the cut on.** The reads' p99 was seconds for about 10 s. Commits and replication are 1.8 µs dearer in that run, and we put most of that down to it. Scanning a loop's inbox for each urgent event alone took 0.26.
- **Permits and hedges,** about 1 µs, by the table below.
- **A shorter run.** Faster imports end it after 62 s and not 73, so fewer requests share the backups.

| Switched off in the quiet run, which resolves 0.9% | Nodes' CPU, % |
|---|---|
| Permits | −1.8 |
| Pings and inquiries after late requests | −1.5, though there are only five pings a second |
| Hedges, of which there are 310 a second | −0.8, and 8% of the packets between nodes |
| The fix of bug 2740 | +0.5, and 9% more packets between nodes |

Indexes' checks take under 0.1 µs. Callers and five voters do not show in the profile.

A range that is read looks at its quorum once for each permit, where it had for each 1.8 s of support. That took 0.24 µs, in cache misses. A quorum now has its own copy of the replicas' roles and of what it needs of its tenure, which spares three objects or more. Its gain, 0.5% at most, was not timed.

## An even pace, and a higher rate

"Give merges a quarter of a core while they keep up" stays reverted. These are single runs.

| Requests/s | Cores that the host took | Per core-second: without it; with it | The reads' p99 in a usual second before the cut, ms |
|---|---|---|---|
| 280,000, the later build, profiled | About 3; 2 | Both fell behind for good, and answered 16,000 a second | |
| 300,000, the first build, profiled | 0.3; 0.1 | 45,403; 43,434 | 10; 10 |
| 320,000, the later build | 1.1; 1.3 | 43,731; 42,527 | 15; 13 |

At 300,000 the backlog of the cut lasted 7 and 13 s. At 320,000 it lasted to the end, and 1,803 and 643,295 requests were still queued. So no run counts, and merges are not what limits the rate.

## Not tried again

[Profile-guided builds](datapath-cost.md), [a smaller heap](pacing.md#what-did-not-help), [a mapping for blocks](engine-cost.md#what-did-not-pay) and [the small changes](rounds.md#not-built) have their verdicts or bounds, and this profile gives no reason to doubt them.
Allocation takes 1.8 µs, and no place more than 0.08. Reading the page cache takes 1.0, and compression 0.8.

## What stands in the way

- 60,000 allows 22.2 µs, and a run with no imports, backups or faults takes 22.7.
- From 300,000 requests/s on, the cut leaves a backlog of seconds, and the usual second is at the reads' limit.
- Delivering packets on loopback, at 1.5 µs, is the largest single item. No function of Waybill's takes more than 0.4.
