# Cheaper rounds, and no waits for callers that wait

## The problem

A *round* is a node's waking, reading its sockets, serving and answering. Three figures missed their targets:

- Sixteen callers that wait for their answers got 16,500 requests/s, and 29,800 from Tarantool, with the cores idle.
- Three nodes with 14,400 requests/s each from 300 handles, which is a customer's shape, should spend 45 µs on a request.
- The main job should do 60,000 row operations per core-second, which allows 22 µs a request with everything running.

**The first two improved, and none is met. We found nothing that makes the main job's rounds cheaper.**

## How it was measured

A throwaway build read switches from shared memory. A script drew them at random every 100 or 200 ms, and regressed each period's rate, CPU and latency on them.
Each figure is one run, and is an average over the other switches of that run. *Idle* is a 32-core AMD EPYC virtual machine with the nodes on 12 cores, where a run resolves 1% of CPU and 2% of a rate.
*Busy* is eight cores of a machine whose host took 1 to 20%. There CPU resolves 1 to 2%, a rate 2 to 6%, and latency little. Its main job had 90,000 requests/s and a fifth of the rows.

## The limit, and where the microseconds go

| Measured here | |
|---|---|
| A sync of 12 KB: the caller's CPU; its time | 113 µs; 0.3 ms |
| A sleep and a wake-up of the runner, from what rounds save | 11 to 16 µs |
| A packet of answers, with its delivery on loopback and the client's wake-up | 12 µs for one answer, and about 30 for 16. In a tight loop it takes 1.5 |

The limits below are counted from those, with 0.3 µs for a cache miss that nothing overlaps, at 300,000 requests/s in rounds of 3 ms.

- **A get: 1.5 µs.** Two misses in a row and a copy take 0.5. One in four misses the row cache, and then needs three more, a read from the page cache and a decoding, which are 3.5. Its share of two warm system calls is 0.15.
- **A commit: 24 µs.** Three replicas each insert two rows at three misses each, which is 5.5. Its share of three syncs is 5.4, of the peers' packets 0.5, and of [flushes and compactions](datapath-cost.md) 13.

So the data path's limit is about 3.5 µs a request. The table has `perf`'s samples in µs a request, with lease moves and no other events. The first run lasted under a minute, so it paid for few compactions.

| | Machine size at 300,000/s, idle | 300 handles, busy, with rounds of 0.7 ms and before the change to the beat |
|---|---|---|
| Gets: the tree; the rest | 2.4; 2.0 | 2.1; 3.8 |
| Timelines | 1.6 | 1.4 |
| Decoding, admitting and answering | 1.8 | 5.2 |
| Commits, locking reads and parts | 4.3 | 4.3 |
| Replication; inserts | 3.8; 0.9 | 6.9; 1.2 |
| Syncs; packets to peers | 1.0; 0.5 | 7.2; 3.6 |
| Packets to clients; all receiving | 2.0; 0.5 | 11.9; 4.1 |
| Sleeping and waking | 2.2 | 10.7 |
| Flushes, compactions, the collector and the rest | 1.9 | 2.5 |
| **All** | **24.7** | **64.8** |

Syncs, packets and waking are a quarter of the first column, and 58% of the second.

## Waits

After a batch of eight, [the client held the next](batching.md) until it was as large, or for 2 ms. Waiting callers cannot fill it while one of them is in a commit, and one nearly always is.

| Rate of 16, 64 and 256 callers, % | | Nodes' CPU a request, % | Verdict |
|---|---|---|---|
| **No holds,** idle | +117, +81, +19 | −29, −23, +5. The client's rises by half | Kept, for callers that prove to wait |
| **The runner polls for 0.1 ms** before it sleeps, idle | +10, +4, +1 | +13, +10, +5 | Kept, while packets have at most 1.5 requests. With no holds, busy, 16 callers gained 23 and 15% |
| **Small batches that arrive together share a packet of answers,** idle | +2, +2, −2 | −4, −1, −1 | Kept. With no holds, busy, it saved 6% and a third of the packets |
| The caller sends its own request, busy | +1, 0 | 0, +5 | Dropped |
| The batcher yields before it sends, busy | 0, 0 | −2, −3 | Dropped |
| The node holds no late answer, busy | −5, −2 | +1, 0 | Dropped |
| Further runners join after 0.1 ms, busy | −1, −7 | +7, +16 | Dropped |

Holds must stay for independent callers: without them, one handle at 12,000 requests/s cost the nodes 17% more, and itself 42%. So they stand [the trial that gaps do](pacing.md).

**Wrong guess:** that trial would do as it was. It wanted three gaps in four to end with as many calls under way as the last. Of 16 callers, all were under way at only 55% of the holds' ends.
The others fell between an answer and the next call. The trial now counts how often one number comes up among the last 32. Half of them still proved too many on the idle machine, so holds needed nine. [That missed callers who fall into step](../bugs/3040-waiting-callers-fell-into-step.md), and [holds are now judged by the rate](phases.md#callers-that-wait).

Whole runs of 2 s, idle, one each, with a million rows and the simple mix. The trial still wanted half.

| Requests/s, by callers | 1 | 16 | 64 | 128 | 512 | 2,048 |
|---|---|---|---|---|---|---|
| Tarantool 2.6 | 4,800 | 29,800 | 60,100 | 73,600 | 111,100 | 145,000 |
| Before | 3,600 | 16,500 | 46,000 | 76,900 | 166,700 | 308,400 |
| After | 4,000 | 22,900 | 89,700 | 147,900 | 174,900 | 342,600 |

**What it costs.** With the client on three busy cores, 128 callers gained nothing in two pairs of runs, and cost the nodes half as much again for each request.
`bench callers` repeats the comparison, with the ledger's rows and checks.

## Rounds

| Nodes' CPU, % | 300 handles | Main job | Latency | Verdict |
|---|---|---|---|---|
| **The beat is judged by what a sync gathers,** idle | **−20** | Had its beat | Transactions' p50 4.8 ms for 3.0, and p99 14 for 8.5 | Kept |
| **The runner wakes once in 0.5 ms,** idle | **−7.8** | +0.2 at 0.7 ms, busy | Reads' p50 +0.2 ms | Kept, for over 48 routers that leave no gaps |
| **A gap must expect two calls for each node,** idle | 0, but **+20 with 48 handles** | Has its gaps | With 48, reads' p50 0.7 ms for 3.1, and p99 2.2 for 6.6 | Kept: that node is far from its top rate, and the clients pay 27% more |
| "Sync the log on the reactor's runner", busy | −0.9 | −2.3 | Waiting callers lose 25 to 30% of their rate | Reverted |
| "Send a round's answers in a row", busy | +2.2 | −1.0 | Reads' p50 +14 to 20% | Reverted |
| "Beat in step with the clients' gaps", idle | | +0.4 | The same | Reverted |
| "Fetch a connection's layers together", idle | −2.0, and −0.4 with 48 | No figure | The same | Reverted: too little for its unsafe code |
| The log's goroutine sleeps on a futex of its own, busy | +0.9 | −0.6 | The same | Dropped |
| The reactor's watch is put off while one runner works, busy | −0.8 | −0.3 | The same | Dropped |
| Requests go before replication for up to 2 ms, idle | | −1.1 | Transactions' p99 +17% | Dropped |

The names in quotes are commits. The beat's governor had measured against the gap between packets, the shorter of its two, and a node at the customer's rate was just under its threshold.
It synced 1,650 times a second, and now does 340 times. By the product of the switches, a request there now costs about 57 µs, from 78.

A second form of the beat in step sent entries before each sync, and acknowledgements after it. It has no figure: one run was overloaded, and the other broke off when a process ended,
most likely a node that divided by the switch as that changed.

Direct I/O for the log was timed apart from Waybill, on blocks that had been written before. A sync of 12 KB took 87 µs of CPU for 113, and one of 40 KB 115 for 196.
That is 1% of the main job at most, and only once segments are used again, so it was not built.

## Not built

| | Bound in the main job | Why not |
|---|---|---|
| A get that names its range | 0.7%, the search's share of the samples. With the lease in the same array, 2.2 | The rest needs the lease's checks without the holder's lock |
| Resolutions in batches, with no answer | 3.4%, if parts were never resolved at all | A new command, and a new proof that an attempt's record may go |
| Outcomes that are never merged | About 2% | Files that splits and copies must carry |

## What stands in the way

- **The main job's rounds are already few.** Removing half of the runner's sleeps changed nothing. A packet is dear because both ends' sockets are cold, and on loopback the node pays for both.
  Three quarters of the CPU is in serving and replicating, where no function of Waybill's has 2%.
- **Urgent work is the one large lever left in a round.** At machine size, hot keys and handoffs raise the nodes' syncs from 1,000 a second to 1,730, and their packets to each other from about 3,500 to 7,000.
  We estimate 4% of the CPU for that. It is what keeps the transactions' p99.
- **With 300 handles,** each request has a packet each way, which is 16 µs in the kernel.
- **Sixteen callers** spend most of a read's 0.2 ms in waking threads, and almost half of their time in the 7% of calls that commit.
