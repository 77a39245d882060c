# Toward a node of 1 TB

## Which targets hold

No real node has held 1 TB. The model is `bench terabyte`, which runs the real engine with its sizes scaled down. Its rows are single runs with [the smaller indexes](../decisions/cold-filters.md), and the others are from earlier code.

| Target | Evidence | |
|---|---|---|
| Collection reads 0.1 TB a day | `--scale 128`, days 3 and 4: 47 GB, and 27 and 31 more in samples | Met in the model |
| Write amplification of 15; space of 1.15 | The same: 14.3 and 13.5; 1.06 and 1.07 | Met in the model. At 4 TB the mean was 16.4 |
| 1.2 reads for a get and 3 for a timeline, with 6 GB | `--tb 0.1 --scale 32 --cache-mib 654`, four days: 1.03 to 1.11; 1.34 to 1.39. After a restart, 1.08 | Met in the model |
| Four hours' absence with no copy, at 1.5 times the bytes missed | [1.13 times in the simulator](../decisions/absences.md), idle for those hours. Beside a spare node the absence must be announced. On real nodes, 6.5 minutes | Met only in the simulator |
| One bad block costs its ranges | One range was copied, [on real nodes of 3.9 GB](#three-real-nodes) | Met at that size |
| Repair at 250 MB/s from each sender | [196 and 234](#repair) | **Missed** |
| Idle: 2% and 150 MiB, with 1,500 replicas | [1.3% and 86 MiB on average](earlier-figures.md), and at most 2.3% and 108, with little data | Met on average. Not run on a full node |

## An hour on three nodes of 12 GB

```sh
bench fullnode --cpus 20-24 --dirs DISK,TMPFS,TMPFS --rows 22000000 --duration 1h --rates 30000 --handles 4 --seed 1724957387
```

One run, with the nodes and the client on five cores of a shared machine. In the first half hour their threads waited three times as long as they ran, so bytes and counts hold, and times are upper bounds.
The ledger mix ran with 500 lease moves a second, a `history` of two minutes, a purge of old events each minute, and no backups.

Each node had `ulimit -d` of 1 GiB, which does not bound the page cache. **Only node 1's store was on a disk,** and its tables were dropped from the page cache every 5 s. The disk had no room for the others, so they were in a file system in memory.

| Minute | Event | Result | p99 of reads |
|---|---|---|---|
| 0 | 11.6 GB each | | 44 ms |
| 3 to 24 | Node 2 is killed. An import of 16 million rows aborts, and another commits. Ranges split under the load, to about 950 | Shelves of 2.8 GB | 36 s |
| 24 to 35 | It returns | 700 runs of entries came from the shelves, and no copy at first. After six minutes other programs filled the disk, so node 1's shelf gave way, and **about 235 ranges were copied** | Over a minute |
| 35 to 37 | A bit is flipped in its largest table | The scrubber found it, and the node kept its store | 8 s |
| 37 to 41 | Node 3 loses its disk | 13.5 GB rebuilt in 197 s | 12 s |
| 41 to 60 | | | 156 ms |

All 106.6 million answers were right, as were 170,820,907 rows at the end, and no range's replicas differed. 1,561,295 leases moved.
**The latency limits were missed throughout.** When node 2 had caught up, the client was 42 s behind, and 1,259,390 requests counted as failed, since the benchmark drops its backlog between events. None failed at any other time.

| GB of tables at minute | 0 | 24 | 30 | 35 | 40 | 45 | 50 | 55 | 60 | Peak resident, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| Node 1 | 11.59 | 13.37 | 13.64 | 13.71 | 13.97 | 13.71 | 13.74 | 14.00 | 13.73 | 667 |
| Node 2 | 11.59 | 11.68 | 12.75 | 14.35 | 14.44 | 14.59 | 14.09 | 14.18 | 14.20 | 878 |
| Node 3 | 11.59 | 13.40 | 13.59 | 13.58 | 12.67 | 13.70 | 13.90 | 14.25 | 14.41 | 676 |

With the import, the live rows take about 13.0 GB by estimate. Nodes 1 and 2 levelled off, the latter after a peak of 15.05. Node 3 was still growing by 46 MB a minute, 20 minutes after its rebuild.
Its tiers sink once they hold an eighth of its size, so the run ended too soon to show that.

The engine alone does level off. In one trial at a scale of 64, an empty store was given copies of 13.5 GB in random order beside writes. Headers were then overwritten evenly, with two minutes of history.
It grew by 47 MB a minute, as that node did, for 45 minutes. Over the next three hours it stayed between 14.9 and 15.8 GB, at most 17% above its start. So a real run needs about 50 minutes after the rebuild.

### Catching up with more CPU

Three shorter runs had `--rows 6000000 --rates 15000`, all stores in memory, and an absence of four minutes with both imports. In the first two, the returning node [ran out of memory](../bugs/950-catching-up-in-1-gib.md).
The third had buffers that were sized by the heap, as they now are. Its node caught up on 0.7 GB of shelf in 46 s with no copy, and every answer was right.
Reads' p99 meanwhile was still 15 s. In all these runs, the node was [given leases before it had applied their ranges' entries](../bugs/951-lease-before-the-log-is-applied.md), which is now mended.

## Repair

`bench repair --cpus 0-23 --rows 8000000 --rates 100000 --handles 16`, on a machine of 32 cores that ran nothing else. Two senders rebuild 4.3 GB. The target of 250 MB/s is missed, as it was [with 1.6 GB](../decisions/tiers.md#repair).

| From each sender, MB/s | Reads' p99 before and during, ms | Transactions' | Cores' wait for the host, s |
|---|---|---|---|
| Ended by the run's time limit of 125 s | 7.8 | 27 | 361 |
| 196 | 7.8, 8.6 | 25, 33 | 35 |
| 234 | 6.5, 7.5 | 23, 27 | 4 |

**The setting leaves only 5% above the target.** Two traced runs on a shared machine had a `repair_rate` of 48 MiB, 0.8 GB and 5,000 requests/s. A stored byte took 0.92 on the wire, and the busier sender had 5% more than the mean.
They reached 98 and 99% of the setting, which would be 264 MB/s at the default. Where the rest goes at that rate was not traced. There are two candidates:

- A loaded node pays eight times for each piece. If it counts as loaded for 2 to 5% of them, that explains 234 to 196. In `bench fullnode`, on five cores, it was 8 to 12%.
- The limiter saves up only one piece, a millisecond's worth, and four copies of about 100 MB/s each can hardly make up for a pause. Saving up a quarter of a second gave 52 and 53 MB/s in place of 50 and 49. That is mostly its head start, so it was not kept.

## The model at 4 TB

[The manual](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb) has six days. On the fifth it wrote 27 bytes for each new one, about one more pass over the store, and its space fell to 1.02. The cause was not traced.

## Earlier runs

All that follows came before [tiers, the joining of small tables and the higher rate of repair](../decisions/tiers.md).

Single runs on three cores of a shared machine, whose load average was 140 to 330 and which at times lost half its CPU to its host. So counts and bytes hold, times are upper bounds, and latencies say nothing.

### Three real nodes

Each ran under `ulimit -d` of 1 GiB, which does not bound the page cache. They had 7 million shipments, 3.9 GB each, a `history` of three minutes, and 10,000 requests/s of the ledger with 5 lease moves a second, for 28 minutes.
The target was 12 GB and an hour.

| Event | Result |
|---|---|
| A node is killed for 6.5 minutes, with an import of 0.5 GB | No copy. 239 runs of entries came from shelves of 0.7 GB. Healthy 174 s after its start |
| A bit is flipped in a table | The scrubber found it, and one range was copied |
| A node loses its disk | Healthy after 100 s |
| Answers | All right, and 50,175,846 rows compared. 204 requests failed on their deadlines |
| Latency | **Missed:** over 1% of requests waited a minute. While the absent node caught up, each node got a quarter of a core, and up to eight ranges were unserved at a time |
| Memory | At most 651 MiB resident |
| Size | Apart from the import, tables grew by about 11 MB a minute. Posts add events for good, about 4 MB a minute, and no compaction had reached the bottom level. So **levelling off is not shown** |

| Afterwards, with 4.8 to 6 GB and no traffic | Result |
|---|---|
| A bad frame early in a log of 600 MiB, at a start | The store was kept, with no copy |
| Two shelf files of each peer with a flipped bit, and a third removed | 52 copies, and the other ranges from the shelf. The imported keys agreed on all replicas |
| Four bad blocks at a sender during a rebuild; it and the receiver are killed once each | Healthy after about 130 s, and neither gave its store up |
| Rebuilding 6.0 GB | 58 core-seconds at the two senders, and 58 at the receiver |
| Idle, with 1,507 replicas and the scrubber | 1.0 to 1.5% of a core; 135 to 336 MiB resident, caches included |

**Repair stays at 150 MB/s.** A core decodes and packs 100 MB/s of stored data, and another unpacks and writes it. So 250 MB/s would take 2.5 cores of each sender. A higher `repair_rate` allows that, but what it costs
the traffic was not measured, so the default stays. Sending stored blocks as they are would cost far less.

### The model

`bench terabyte`, at coarser scales than the [published run](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb). These overstate writes, and the reads for a get.

| Start | Scale | Day | Stored, GB | Space | Written | Read by collection, GB |
|---|---|---|---|---|---|---|
| 1 TB | 512 | 1, 2 | 1,072; 1,141 | 1.01; 1.05 | 15.5; 20.7 | 0; 59 |
| 1 TB | 2,048 | 1, 2, 3 | 1,140; 1,209; 1,257 | 1.03; 1.06; 1.08 | 20.0; 25.6; 31.0 | 0; 63; 84 |
| 4 TB | 8,192 | 1 | 5,378 | 1.02 | 20.0 | 0 |

The run of 4 TB was ended after one day, before collection began or writes reached the bottom level. It shows no steady state.

### Write amplification

The model of 1 TB at a scale of 4,096, where the buffer is twice too large. That gives 28.7 on day 3 where a scale of 512 gives 25 on day 4, so compare the rows only with each other.

| Shape | Day 2 | Day 3 | Of which young runs; each level downwards | Cost |
|---|---|---|---|---|
| Levels eight times apart, as now | 23.5 | 28.7 | 3.2; 4.5, 7.6, 5.8, 5.9 | |
| Four times apart | 19.4 | 21.4, with the bottom yet to be reached | 3.4; 6.9, 4.1, 3.7, 1.5, 0 | Space 1.16 and rising, and a third more reads for a get |
| Young runs up to a 256th of the store | 22.0 | | 6.3; 7.5, 4.9, 1.6 | Longer merges of young runs |
| Up to a 40th | 18.4 | | 9.7; 5.4, 1.4 | One merge of 27 GB takes minutes, in which flushes pass the 12 runs that slow writers. The model's disk takes no time, and hides that |

Flushes are the remaining 1.8. None reaches 15, so none was taken. That needs tiers of about four runs in place of the upper levels, and compactions of different tiers at once.

### Thin imports

One row among each hundred of 1.7 MB, in `TestAThinImportAndItsExportReadLittleOfWhatTheyLieAmong`. The check for existing keys now reads 99 KB, mostly filters, and the incremental 9 KB.
Keys that do exist still cost a block each.

Imports still leave small tables: 2,900 files for 4.9 GB, where a rebuilt node had 175. They are joined only from 16,384 slices on.
