# Where the data path's microseconds go

## The problem

With [the reactor](reactor.md), the main job did about 43,400 row operations per core-second. The targets are 60,000 and 100,000, and both are still missed.

## The cost, by kind of work

This is one run at machine size on an idle 32-core machine: 280,000 requests/s for 76 s, with everything running but the restores. It had the first three changes below, and not the fourth.
`perf` sampled all stacks, the kernel's too, and each sample went to the first kind that its stack showed. So profiled, the run did 39,752 per core-second, with the reads' p99 at 10.5 ms.
The floors are estimates from measured primitives, with the roofline's 1.2 fixed cores spread over this rate.

| µs for each request | Measured | Floor | Where the rest goes |
|---|---|---|---|
| Replicating and applying | 5.9 | 0.9 | Visits to replicas and the log's memory 2.4, inserts 1.2, the rest of applying 1.1, peers' messages 1.0, ticks 0.2 |
| Transactions at the holder | 5.6 | 0.4 | Commits and their coordination 2.4, locking reads 1.0. Decoding, checking and answering take 2.3, some of it for timelines |
| Gets | 4.7 | 1.6 | Misses of the row cache 2.7. The range, its lease and the cache take 2.0 |
| Flushes and compactions | 3.7 | 0.9 | Compactions 2.9 |
| Sleeping, waking and new stacks | 2.9 | In the fixed rows | Go's scheduler 2.0, stacks 0.4, the reactor 0.5 |
| Clients' sockets | 2.5 | 1.4 | On loopback, the sender also pays for delivery |
| Imports and backups | 2.0 | 1.1 | Half each |
| Timelines | 1.7 | 0.25 | A seek and a block for each run |
| Syncs and peers' sockets | 1.4 | 1.5 | At the floor |
| Go's collector | 0.5 | | |
| Lease moves | 0.2 | 0.2 | Their wake-ups and cold rows are in other rows |
| The rest | 1.6 | | Calls that wait out a failover, a restart's replay, upkeep |
| **All** | **32.6** | **8.3** | Within those rows: the kernel 8.5, allocation 2.1, compression 1.7 |

So the 7% of requests that write take about 15 µs, against a floor of 2.2. No step of theirs is large: on a smaller cluster, no place that allocates had over 0.3% of the CPU,
and no function of ours over 1.7%. An entry is already encoded only once, and etcd's Raft does not see it. We found no single pass whose removal would close the gap.

The table and the trials below are from before [the work on the write path](write-path.md), which also ended a needless wake-up for each packet. [A later table](headline-cost.md) has more rows.

## What was tried

One cluster at machine size served 280,000 requests/s for 55 s, with lease moves and no other events. Every 100 ms all its processes drew twelve switches at random, from the clock.
A regression of each period's CPU on the switches gives their effects, to about 0.5% in one run. The latencies are of all requests with a switch on, less those with it off.
These are three runs on an idle machine. The switches were not kept.

| Change | Nodes' CPU, % | p99 of reads and transactions, ms | Verdict |
|---|---|---|---|
| **The loops run as one task** until an iteration takes 4 ms | −2.8, −2.3, −2.7 | −0.1; +2 | Kept. Apart, they cut each packet into small batches, and contend for the log and the buffer |
| **Prefetching for writing** what is about to be locked | −2.2, −0.7, −0.1 | Same | Kept |
| **A get finds its key in a block** without spelling out the others | +0.3, −1.5, −0.5 | Same | Kept, though barely above the noise |
| **Another runner joins after 1 ms,** not 0.5 | −4.0, −3.8, −3.5 | +0.5; +2 | Kept |
| Clients' gap of 4 ms for 3 | −2.2, −3.1, −2.9 | +0.3; +1 | Dropped: it adds 0.4 ms to the reads' median |
| Requests go before replication, which waits up to 2 ms longer | −1.6, −3.6, −1.8 | Same; +6 | Dropped: transactions have no room for that |
| Syncs 4 ms apart, and packets 5 | −1.9, −2.6, −1.3 | Same; +6 | The same |
| An idle runner leaves the sockets to one that is at work | +3.1, +3.1, +1.2 | −0.3; −2 | Dropped |
| The same, if two are at work | +0.8, +1.4, +0.4 | Same | Dropped |
| All idle runners nap, and for 9 ms, so that none needs a new stack | +1.9, +2.2, +1.6 | Same | Dropped |
| Runners never yield | +2.0, +1.2, +2.0 | Same | Dropped |
| Merges take a break every 2 ms, not 0.4 | +1.0, +1.3, +1.0 | Same | Dropped. It may only have moved work into its periods |

The four that were kept add up to about 8%. No whole run has confirmed that. The only one with all four had an overcommitted host, missed the latency limits by far, and did 40,669 while profiled.

| Tried apart from those | Result |
|---|---|
| Profile-guided compilation, for one node of the three in each of those runs | +2.3, −0.5 and +1.1% against the other two. Dropped, as [before](store-cost.md) |
| Growing a client goroutine's stack before its call | On a busy machine, growing stacks fell from 7.6% of the client's CPU to 5.4 at best, and the total by 3%. Dropped |
| A bulk batch gets its own buffer and flush only from 2 MiB on, not 256 KiB | No result: the host was overcommitted, and the run did not end in 170 s. Not kept |

That last one rested on [a wrong guess](tiers.md#small-runs): the main job's imports end no buffer.

## Wrong guesses

- On an overloaded host, a node with one loop used a fifth less CPU than its peers. On an idle one the gain was a tenth of that.
- One run of three builds side by side showed 6% for profile-guided compilation. The first node of a cluster often uses 2 to 4% more, whatever its build.
- We expected fewer wake-ups from runners that nap in place of polling or ending. Every such variant cost more.
