# Where the time goes

## The question

**With 30 servers at 2.3 M row operations a second, which phases of the main job are far from the hardware's limit, and is that work, a tail or waiting?**
One machine of 32 cores carries an eighth of that rate. Its processes share one clock, one disk and one scheduler, so it has neither a network nor a machine that is last.

| Size | Reason |
|---|---|
| 30 servers of 8 cores, 60,000 ranges | The main job's full size |
| 16 client machines of 8 cores | [Twelve had too little room](fleet-main-job.md#what-the-third-run-showed) |
| 20 M shipments, and then 200 M with most memory taken away | The first compares with earlier runs, and its purge ends in minutes. The second fills half of each disk |

**Mostly waiting.** The nodes used about a quarter of their cores, or a third on cold data. The latency limits were missed in every run. Jobs wait for round trips and for one robbed machine, and requests for rounds and for robbed machines.

## The first table

One run of `9fd01eab`, with `hedged_reads` on and all else at its default: 20 M shipments, 1.73 M requests/s for 318 s, 500 lease moves a second. No answer was wrong and no request failed.
The rows fit in memory, since [the larger load failed](#hard-cases). The machines are [shared and virtual](fleet-earlier-runs.md#machines), 3 ms apart, and differ in speed by a factor of 2.8.
Their hosts took 12% of the servers' time: 61% from node 1, 49% from node 17, and under 20% from all but one other.

Times are in seconds. *Half*, *90%* and *last* say when so many nodes had finished their last task. The shares are of all 240 cores, in percent:
the nodes' own code; the kernel and the network's tunnel, which is nearly all sending; waiting for the disk; stolen; idle. Jobs under traffic include its share.

| Phase | Took | Limit | Half, 90%, last | Code | Sending | Disk | Stolen | Idle | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Split into 60,000 | 19 | 1.7 (a) | One node does it | 5 | 13 | 1 | 10 | 70 | Commits: 128 splits at a time, of 35 ms each |
| Load, 11 GB | 42 | 4.4 (b) | 22, 26, 40, by import | 8 | 15 | 1 | 10 | 66 | A slower machine. Every import deals tasks to all nodes, and node 1 or 17 ended 22 of the 32 large ones |
| Traffic | 318 | Given | All together | 20 | 26 | 1 | 12 | 41 | See the next table |
| Full backup, 10 GB | 72 | 1.8 (b); 29 (c) | 62, 66, 71 | 20 | 25 | 1 | 13 | 40 | 15 s for two visits to every range, 256 at a time. Then `backup_rate`, on the 24 nodes with leases. The last had 24 tasks, against 21 |
| Incremental, 1.4 GB | 29 | 0.5 (d); 4 (c) | 26, 26, 26 | 19 | 27 | 1 | 11 | 43 | 20 s to record the link in every range, from node 1 |
| Import until held, 14.5 M rows | 24 | 0.5 (b); 9 (c) | 22, 22, 23 | 22 | 27 | 1 | 13 | 36 | Sorting 5.5 s, of which node 1 the last. Beginning in 10,000 ranges 3 s. Then `import_rate` |
| Its abort | 18 | 0.2 (d); 5 (c) | One node drives it | 20 | 26 | 1 | 11 | 40 | Two steps in 10,000 ranges, 30 at a time |
| Import that commits | 57 | 0.5 (b); 12 (c) | 36, 37, 37 | 21 | 27 | 1 | 11 | 40 | Sorting 10 s, where 90% were done in 5.2. Then 33 s of steps in the ranges, 30 at a time |
| Purge, 21 M rows | 113 | 5 (c) | All together | 19 | 27 | 1 | 11 | 43 | The workload: each of 32 clients sends one transaction of 256 keys at a time |
| Restore, 11 GB | 18 | 3.1 (b) | 9, 10, 18 | 9 | 19 | 2 | 9 | 62 | A slower machine. Node 1 was dealt eight tasks at the start, and took 13 s for some |

- (a) The CPU time that the nodes spent on it, spread over all cores.
- (b) The bytes that the busiest kind of machine must take in, at 350 MB/s, which is the most that one was seen to send. A load's rows arrive once as they are and twice compressed, and a restore's three times compressed.
- (c) What the default `backup_rate` or `import_rate` allows 240 cores beside traffic.
- (d) One commit for each range and step, at the 122,000 a second that the traffic made.

| Requests, ms | Median | Slowest 1% | Limit | Where the median's time went |
|---|---|---|---|---|
| The bare echo, at the same rate | 5.8 | 29 to 37 | 3, a round trip | 2 in its own rounds of 4 ms |
| Reads | 10.5 | 212; 74 in the median second | 3 | The echo's 5.8, and 2.0 on the holder, mostly behind a hot key's writes. The rest is in the client, whose machines were 60% busy |
| Transactions | 39 | 602; 426 in the median second | 9.4: three round trips and a sync | A read, and then 22 on the holder, of which the network and the sync need 3.4. The rest of that is rounds |

The nodes used 65 cores, for 35,500 row operations a core-second, and the clients 53. A node sent 20,000 packets a second, one for every three requests.
Its CPU went to system calls (19%), the store's loop (19), compactions (12), gets (11), commits' evaluation (6) and scans (5).

All clients had much the same tail, so it was the nodes': hosts robbed them in turn, nodes called themselves slow about 150 times in a quarter of an hour, and about six held no leases at any time.
The transactions' tail is that of the hottest keys, whose locks visit the clients one after another.

## Hard cases

| What was tried | What happened |
|---|---|
| A node paused for 8 s | Its ranges were away for 2.1 s. The reads' p99 was over 1 s for two seconds |
| A node killed | 2.3 s. The slowest transaction took 10.6 s |
| 100 ms more on a node's link, for 15 s | The slowest probe took 0.2 s, and the reads' p99 was over 0.1 s for two seconds |
| A disk capped at 20 operations a second | The worst fault: 3.9 s, and a reads' p99 over 0.4 s for seven seconds |
| New client handles | Their first second has a median of 0.4 to 0.7 s, while they learn 60,000 routes |
| 2.6 M requests/s | Answered, with a p99 of 3.9 s. **Two ranges were away for 100 s.** Node 1 had left probation in a pause of the traffic ([bug 2500](../bugs/2500-robbed-node-took-leases-in-pauses.md)), was handed their leases, and was too far behind to serve or to step down |
| 3.5 M requests/s, for 10 s | 3.4 M were answered, with a p99 of 2 s. The clients' machines were full, and the servers' two thirds |
| 260 M shipments, with 4.6 GiB of memory a node | **The load failed on a full disk,** with the others 40% full. The split had dealt nodes 2,900 to 12,500 replicas each ([bug 2501](../bugs/2501-large-split-dealt-unevenly.md)) |
| `hedged_reads` off and on, in turns of 12 s | A quarter of all gets wait for a write while it is on, which adds 0.5 to 1 ms to the median. About 120 hedges a second were answered |

## The second run's question

**Do the fixes that the first table led to bring the jobs near their limits, and does the full rate hold on data that is three times the memory?** The first run never reached that data.
It takes the same machines, since the first table is its baseline.

## The second table

One run of `d99e7b06`, with the same job for 260 s, on other machines. It has [more ranges at once and no tasks for slow nodes](../decisions/jobs-on-a-fleet.md), hedges by default, and imports as separate runs.
The restores had `5cd7385a`. Hosts took 13% of the servers' time, and 63% from one. No answer was wrong and no request failed. The limits are the first table's, and [these commands](../../docs/reference/fleet.md#where-the-time-goes) give the rest.

| Phase | Before | Took | Limit | Half, 90%, last | Code | Sending | Disk | Stolen | Idle | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Split | 19 | 8.2 | 1.7 | One node does it | 7 | 14 | 1 | 8 | 70 | Commits, 480 at a time |
| Load | 42 | 26 | 4.4 | 20, 25, 26, by import | 8 | 18 | 1 | 8 | 63 | No tail. Each client sends one import at a time, and uploads it before any node ingests |
| Traffic | 318 | 260 | Given | All together | 17 | 24 | 1 | 13 | 45 | See below |
| Full backup | 72 | 51 | 1.8; 29 | 42, 49, 50 | 17 | 24 | 1 | 13 | 45 | 4 s for two visits to every range. Then `backup_rate`, on the nodes with leases |
| Incremental, 1.5 GB | 29 | 12 | 0.5; 4 | 9.5, 11, 11 | 18 | 23 | 1 | 11 | 47 | 3 s to record the link, then `backup_rate`. The last had 25 tasks, against 20 |
| Import until held | 24 | 25 | 0.5; 9 | 23, 24, 24 | 18 | 25 | 1 | 16 | 40 | Sorting 8.7 s, since 32 files on 26 nodes give some two. Then `import_rate` |
| Its abort | 18 | 3.7 | 0.2; 5 | One node drives it | 18 | 23 | 1 | 15 | 43 | Commits. Clearing is now cheaper than that rate assumed |
| Import that commits | 57 | 30 | 0.5; 12 | 20, 20, 21 | 17 | 24 | 1 | 10 | 47 | Sorting 5.5 s, `import_rate` 14, and steps in the ranges 10.5 |
| Purge, 15 M rows | 113 | 130 | 4 | All together | 17 | 23 | 1 | 12 | 47 | The workload, as before, and its slowest client |
| Restore inside the import | 18 | 13 | 3.1 | 9, 11, 13 | 6 | 14 | 1 | 10 | 70 | A slower machine, whose tasks took twice the mean |
| Restore to the end | 14 | 21 | 4 | 8, 11, 20 | 5 | 11 | 0 | 8 | 76 | A robbed machine that had been dealt leases. Its tasks took 12.6 s, against 2.7 |

| Requests, ms | Median | Slowest 1% |
|---|---|---|
| The bare echo | 6.5 | 51 |
| Reads | 10.6, of which 0.6 on the holder | 1,278; 37 to 45 for a client with room, in its median 10 s, where the first run had 74 |
| Transactions | 40, of which 18 on the holder | 1,589 |

**The clients set this run's tail, and its report says so.** Hosts took 23 to 43% from four of their machines, which were short of CPU in 83 to 183 of the 260 seconds. The nodes used 55 cores, for 41,700 row operations a core-second.

| The slowest probe, s | Paused | Killed | Slow link | Capped disk |
|---|---|---|---|---|
| First run | 2.1 | 2.3 | 0.2 | 3.9 |
| Second, with `quick_failover` on | 0.11 | 0.35 | 0.78 | 2.2 |

## Data three times the memory

One run of `5cd7385a` on the second run's machines, with 220 M shipments. A node held 12.5 GB at first and 15 at the end. It had 4.2 GiB of memory, the rest being kept out of use, and `--cache 640MiB`.
To save time, `backup_rate` and `import_rate` were four times their defaults. **Not reached:** 2 TB, 20 minutes, the purge, faults and restores. Disks answered in 0.3 ms, perhaps from their hosts' memory.

**The nodes carried the rate, far outside the limits, and 0.75% of the requests failed.** All 1.77 billion rows were right afterwards.

| Phase | Took | Limit | Half, 90%, last | Code | Sending and reading | Disk | Stolen | Idle | Why |
|---|---|---|---|---|---|---|---|---|---|
| Load, 120 GB | 218 | 48 (b) | Not extracted | 7 | 19 | 1 | 9 | 63 | As before. Disks filled evenly, to within 5% |
| Traffic | 553 | Given | All together | 24 | 31 | 3 | 9 | 33 | See below |
| Full backup, 102 GB | 282 | 18 (b); 80 (c) | 153, 242, 281 | 23 | 31 | 3 | 10 | 34 | A long tail. Tasks are dealt once, by holder, and the last node's took 64 s against 40 |
| Import until held, 160 M rows | 101 | 5 (b); 25 (c) | 91, 92, 92 | 24 | 32 | 2 | 7 | 34 | Sorting 26 s and ingesting 62, with no tail |
| Its abort | 7.6 | 0.2 (d) | One node drives it | 26 | 32 | 3 | 5 | 35 | Commits |
| Import that commits | 132 | 5 (b); 25 (c) | 95, 96, 97 | 27 | 33 | 3 | 7 | 31 | Sorting 25 s, ingesting 66, and then 35 of steps in the ranges |

Reads had a median of 17 ms and transactions of 69. Their p99 was 49 s, and 10 s in the median second. The nodes used 88 cores, for 26,000 row operations a core-second.

- **The seconds were spent in the clients.** On most holders a get took under 4 ms on average. The busiest had cut their credit from about 550 calls to under 100, [which was the cause](../decisions/credit-on-a-fleet.md).
- **A client with a backlog is short of CPU,** and all were, for 49 to 345 s. One machine, which lost a fifth of its time to its host, fell about a minute behind. The 7.2 M failures are nearly all requests that still waited in clients at the end.
- A holder made 18,000 reads of its disk a second. Starting them, on the threads that also serve the network, took 17% of its CPU.

## The third run's question

**With [credit mended](../decisions/credit-on-a-fleet.md), do 30 servers hold the full rate for 20 minutes on data three times their memory, with everything running, through five faults and with no failed request? And does that chain restore exactly?**
The cut in credit was reproduced only in a model, since one machine has neither these commit times nor these timers. The run therefore records each node's regulator. It was to end with the old rule and the new in turns, for which no time was left.
It takes the same 30 servers and 16 client machines. The servers were 65 to 85% busy last time, so fewer would not carry the rate.

## The third table

**No. These machines did not carry the full rate, and no run kept the latency limits.** Half the rate held for 15 minutes through five faults with no failed request, and its chain restored exactly.
The hosts were worse than before. They took 16 to 20% of the servers' time, and over 45% from two or three of them. Some disks stalled for up to a second. On average seven of the 30 nodes had given their leases away.
The echo's p99 was 169 and 80 ms at the full rate, and 83 at half.

All three runs used one load of 220 M shipments. A node held 12.5 GB at first and 17.6 at the end, with 3.9 GiB of memory, `--cache 640MiB` and `GOMEMLIMIT=2800MiB`. That is under 32 times the cache, so no read was direct.
The build was the trunk at "Mend the planted bug's replacement", with a trace of the regulator added. The second run moved to "Keep locking reads that miss from taking all workers".

| Run | Requests/s | Lasted, s | Hosts took, % | What happened |
|---|---|---|---|---|
| 1 | 1,730,000 | 83 | 20 | 1.17 M a second were answered, and the clients fell 40 s behind. We stopped it |
| 2 | 1,100,000 | 820 | 16 | It had four faults, and all nodes were restarted zone by zone. By a slip of our script one stayed down for 250 s. [Two full backups failed](../bugs/2780-rolling-restart-failed-a-backup.md), so we stopped it. No request failed until then. Client 0's reads had a median of 38 ms and a p99 of 39 s |
| 3 | 865,000 | 900 | 17 | The table below. `backup_rate` and `import_rate` were four times their defaults, and the purge was left out: its 60 M rows would have outlasted the machines |

| Phase | Before | Took | Limit | Half, 90%, last | Code | Sending and reading | Disk | Stolen | Idle | What it waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Split | 16 | 13 | 1.7 (a) | One node does it | 6 | 12 | 1 | 15 | 67 | Commits |
| Load, 120 GB | 218 | 261 | 48 (b) | Not extracted | 7 | 14 | 1 | 13 | 65 | As before |
| Traffic | 553 | 900 | Given | All together | 22 | 26 | 3 | 17 | 31 | See below |
| Full backup, 117 GB | 282 | 400 | 21 (b); 92 (c) | 306, 349, 383 | 21 | 26 | 3 | 16 | 33 | No long tail now: the last node took 1.25 times the median, where it had taken 1.84. But slow nodes take no tasks, and a task still took 48 s. How much of that was giving way to clients was not measured |
| Import until held, 160 M rows | 101 | 222 | 5 (b); 25 (c) | Within 2 s of each other, in its long steps | 24 | 27 | 4 | 18 | 28 | Sorting 26 s, and ingesting on 21 nodes, through a capped disk and the loss of a zone |
| Incrementals, 0.3 to 13 GB | 23 to 30 | 14 to 32 | 0.5 to 2 (b) | 17, 20, 22 in the first | 22 | 27 | 4 | 17 | 30 | 4 to 9 s of visits to the ranges, and then the exports |
| Its abort | 7.6 | 19 | 0.2 (d) | One node drives it | 21 | 26 | 4 | 22 | 28 | Commits |
| Import that commits | 132 | 228 | 5 (b); 25 (c) | 119, 121, 121 in ingesting | 22 | 27 | 3 | 18 | 30 | Sorting 36 s, ingesting on 19 nodes, and 70 of steps in the ranges |
| Restore to the end, 139 GB, on 25 servers | | 139 | 47 (b) | 38, 58, 73 in its last section | 9 | 12 | 2 | 13 | 64 | **Robbed machines still.** In five of six sections the last node's tasks took 2.5 to 4 times the mean, and a section waits for them |

All 1.82 billion rows were right in the source and in the restore. Five servers missed the restore, since our script started them before their ports were free.

| Requests, ms | Median | Slowest 1% | That of the median second; of the best |
|---|---|---|---|
| The bare echo | 11 | 83 | |
| Reads | 15 | 13,100 | 3,100; 90 |
| Transactions | 65 | 14,700 | 3,400; 295 |

The nodes used 78 cores, for 14,700 row operations a core-second. Six of the 32 clients were short of CPU for over 250 s. Hosts took 15% of the clients' time.

| Fault | The slowest probe, s: in the 10 s before; during it | The reads' worst median, ms |
|---|---|---|
| A node paused for 8 s | 0.6; 4.9 | 29 |
| A node's power cut, for 10 s. Its store lay outside the volume that forgets unsynced writes | 0.7; 7.2 | 16 |
| 100 ms on a node's link, for 15 s | 0.8; 1.0 | 15 |
| A disk capped at 500 operations a second, for 15 s | 2.1; 2.0 | 20 |
| A zone cut off for 15 s | 1.5; **18 probes gave up after 30** | 9,400. The median was back after 70 s |

The pause and the power cut cost far more than in the second table. A probe also waits for credit, so whether ranges were really away for that long is not known.

## What stands in the way

| | Shown by |
|---|---|
| These hosts. The echo alone has a p99 of 80 ms, and a quarter of the servers hold no leases | The echo; the nodes' metrics |
| [Reads and commits share one credit.](../decisions/credit-on-a-fleet.md#on-the-fleet) A sound node whose commits wait for robbed peers holds back its cached reads too | The regulators' traces |
| The leases of slow nodes go to the others by count, whatever their speed. Those with 3,000 to 4,000 had 10 to 20% of their cores idle | The samples |
| Rounds and beats: a commit takes 18 ms on its holder, where the network and the disk need 3.4 | The requests' tables |
| The hottest keys' locks, which keep the transactions' p99 over 200 ms in the calmest seconds | `by_second` in the reports |
| A restore's task is not moved or repeated once a node has begun it | The restore's row |

The first two clusters took 292 core-hours, and the third 317. `bench/fleet` has the reports: `main-job-30.json`, `main-job-30-second.json` and those that begin with `cold-30`.
