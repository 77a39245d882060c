# Reads that miss every cache

A node of 1 TB holds 30 times its memory, and about half of the ledger's requests then reach the disk. Earlier figures were all taken with the tables in the page cache.
Three nodes whose tables were dropped from it four times a second showed the faults below. The machine was shared, and its host took 10 to 40% of the CPU, so only counts and large ratios mean much.

## A batch's reads overlap

The reactor tries each read with `RWF_NOWAIT`. A refusal still starts the transfer, so by the time that one worker waits for a batch's blocks in turn, all are on their way.
Blocks over 16 KiB were refused before that call, and so were really read in turn. That is any large block that compresses less than 2:1. On a disk of 1 ms it halved the top rate.

Brief reads now take up to 64 KiB, which is any block of small rows. For a larger one they ask for the first 256 KiB with `POSIX_FADV_WILLNEED`.
Only advising, for all blocks over 16 KiB, would overlap them too, but would send each cached one through a worker, which costs more than the copy.

| The worker's time for 16 cold gets of noise, on a disk of 0.1 ms. Median of 60 | Before | After |
|---|---|---|
| Blocks of 32 KiB | 3.0 ms | 0.44 ms |
| Values of 100 KiB | 4.5 ms | 1.3 ms |

A writer that declined to copy a block let its open block grow by half, so that later bounds could line up again. It did so even where the block was too small ever to be copied.
Joining small blocks thus made blocks of 46 KB in place of 31, and they were 30% of a store. It now stretches only for a block that it could have copied.

## The cache follows the store

The cache was divided only at a start, so a node that had been filled by a restore kept half of it for rows. The scaled model hid this by restarting after its load.
It is now divided again whenever the rows' part is off by a quarter.

The rows' cache lies in one mapping, which prefetches read with no lock. So it cannot be replaced by another. Trimming each shard in place would split huge pages, which the kernel may fill again.
Instead each shard moves to a kilobyte of its own while the mapping is laid out afresh. Nothing waits, but the cached rows are lost, about five times in a store's growth to 1 TB.

| `bench terabyte --tb 0.1 --scale 32 --cache-mib 819 --days 1`, file reads | Before | After |
|---|---|---|
| A get, with no restart since the load | 1.65 | 1.10 |
| A timeline | 2.04 | 1.36 |
| Each of the first 500 gets after a restart | 5.4 | 1.07 |

## Indexes before leases

A node that starts opens its tables, and reads the upper runs' filters and then the indexes, 16 at a time, until the cache is full. That was 0.48 GB in the model of 0.1 TB.
If it takes over 0.1 s, the node is on probation with the cause `warming`, for at most a minute. Probation already meant what was wanted, also to older nodes: it votes, campaigns last, and takes what no other can.
That must be in its first gossip. When it came only with the first look for slowness, a quarter of a second later, half of the restarts had been sent their leases by then.

In that model the indexes do not quite fit, since the first tables of a load get small blocks. The order then matters.

| Order of the indexes | Reads for each of the first gets |
|---|---|
| Upper runs first | 2.0 |
| The lowest first, all pages marked as used | 2.1. The first eviction clears every mark and starts on the filters, whose misses evict more |
| The lowest first, only filters marked | 1.5 |
| Those first that locate most data for their size | 1.07 |

The test on simulated time also found that a second reader to open a table waited for the first one's disk read. It now closes its own file instead.

## A disk at its cap

A rented volume gives a fixed number of reads a second. Beyond that, batches were late, so the node cut its credit, and a client's calls for cached rows queued behind its cold ones.

Reads that need a busy disk now have their own workers, and are no part of the load. Credit already grows to four times what a sender uses, and a call gives its credit back after 0.4 s.
So nothing changed in the protocol, and older clients gain too. With under four reads at the disk the old path stays, in which one worker takes a whole batch.

| One node, 500 reads a second, and one handle that offers 750 cold gets and 750 cached ones, on simulated time | Before | After |
|---|---|---|
| Cached rows, p50 and p99 | 4.2 s, 7.5 s | 1.1 ms, 2.7 ms |
| Cold gets served within their 2 s, of 6,000 | 4,334 | 4,915 |

A refused `RWF_NOWAIT` read starts a transfer, so a bound on the queue alone would not bound the device's. From 48 waiting reads on, a brief read first asks `cachestat`, and starts nothing.

| Option | Why not |
|---|---|
| Telling the client that a call waits for the disk | A new field, and old clients would gain nothing |
| Failing the excess at once | A fixed number of callers, or `DB.Go`, is promised to wait and not fail |
| Counting the wait as load until the disk is plainly saturated | The cut in credit keeps the disk's queue short, so it never looks saturated |

A split [read its ranges' records on the store's loop](../bugs/2370-split-behind-a-capped-disk.md), behind the 64 others. It no longer does.

## The rig

`workload ledger --cold` drops the tables from the page cache, and `--disk-delay` and `--disk-reads` slow what then misses it. The slow disk lives in package table.
A wrapper of the file system would not see brief reads, which go by the descriptor, and a control group or a mapped device needs root. Syncs are not slowed, though a real volume's cap covers them.

| Three processes of 0.22 GB, 1 ms and 1,000 reads a second each; the ledger from two handles, one run each with no steal | Before | After |
|---|---|---|
| 6,000 requests a second, about the cap: reads' p50, and transactions' p99 | 7.5 and 64 ms | 1.9 and 78 ms |
| 9,000 | 1,262 and 3,850 ms | 2.3 and 97 ms |

Below the cap nothing changed that two alternating runs could show: at 1 ms and 12,000 requests a second, a request took 142 and 122 µs of CPU before, and 120 and 137 after.

## Direct reads, a batch at a time

On the fleet, the refused read that starts a transfer took 16% of a cold node's CPU, all of it on the reactor. A program in C timed the other ways, in turns, on blocks of 7.8 KB. The machine was shared.

| Thread's CPU for a read, µs: to start it; in all | Alone | In batches of 4 | Of 8 |
|---|---|---|---|
| `RWF_NOWAIT`, then a read that waits | 34; 51 | 22; 30 | 17; 23 |
| The same after `POSIX_FADV_RANDOM` | 32; 48 | 23; 30 | 19; 24 |
| All started by one `io_submit`, through the page cache | 38; 54 | 18; 25 | 14; 19 |
| io_uring, through the page cache | 34; 53 | 17; 25 | 14; 20 |
| **io_uring, direct** | 28; 43 | **12; 17** | **9; 12** |

We had expected one call for a batch to be the gain. It is the page cache that costs: its pages must be taken, listed and later dropped. So misses now go directly, where that cache is of little use: the tables are over 32 times `--cache`, and a fifth of
the recent brief reads have missed it. One miss in 16 still goes through it, so that it gets the hot blocks, which scans need.

- **Linux's older asynchronous I/O does it, not io_uring.** Containers' default filter of system calls, which our chart asks for, bars io_uring. And io_uring ends a transfer on the thread that began it, which Go may have put to sleep.
- **No caller changed.** A brief read queues its transfer, and the first second try of any request started them all. [A worker now does](cold-filters.md#what-each-change-gained). The blocks stay in a ring of 8 MiB, since a request that needs two begins again with the first.
- **Any failure falls back** to the ordinary read, which finds damage, and is all that simulated disks and other systems run.

Three nodes of 0.28 GB with 3 MiB of cache served the quiet ledger at 30,000 requests a second, from two handles with gaps of 3 ms, with `--cold --disk-delay 1ms`. Direct reads were on in every other 200 ms. The machine's load average was 88 and 125, so there is no figure for latency.

| Samples, off and on, without merges | Direct from half of the reads missing, and one in 8 cached | As it is |
|---|---|---|
| In reads of tables | 15,678; 12,224 | 12,582; 9,252 |
| In the reactor's gets from the tree | 10,176; 7,004 | 8,663; 5,623 |
| **All** | 64,757; 61,713: **−4.7%** | 57,314; 54,363: **−5.1%** |

**The price.** With a small `--cache` on a machine whose memory would hold the store, the page cache fills 16 times slower after a reboot, but for what scans and merges read. A table that is read directly takes a second descriptor.

**What stands in the way.** The target of 10 µs and 4 KiB for a miss is not met. Gets were still 30% of those nodes' CPU, of which the kernel had about 12, indexes and filters 8, and decompressing blocks of 32 KiB 3.
A miss is looked up three or four times: in its packet's gets, as a request on the reactor, and once or twice by a worker. Parking it at the first would save about 5%, by the samples of the tries between.

In one cold run of the whole main job at 15,000 requests a second, jobs had 8% of the samples that start a transfer: backups 4, the survey 2, searches for deleted rows 1, and imports 0.4.

## A sound disk of 1 ms

At machine size, with caches of 6 MiB and a disk of 1 ms, the main job answered about 115,000 requests a second whatever it was offered. Each node then had about 48,000 reads a second, and so 48 waiting.
That number was taken for a crowded disk, so brief reads started no transfers, and 64 workers each waited a whole millisecond. This was read from the code and one profile.

- A disk is now crowded only if its waits also take 3 ms.
- The misses of a batch go to one worker. It waits for the last of them, and then tries the others briefly. On simulated time, 8,400 reads took 1,900 waits in place of 8,373.
- Locking reads that miss [wait there too](credit-on-a-fleet.md#on-the-fleet). Behind a disk that stalls for 0.3 s, a cached row had waited for 243 ms.

Before these changes, four single runs at 90,000 to 210,000 requests a second all fell behind, three of them while the host took 2 to 4 cores. It still did afterwards, [because its filters did not fit](cold-filters.md).

## Jobs get the reads that clients leave

Jobs gave way only once 64 reads were at the disk and more queued. But a disk serves its queue in order. If clients need a share *p* of its cap, each worker of a job keeps *p*/(1−*p*) of their reads waiting, long before that.
So the workers are now halved while clients' reads are late, and regained slowly.

| One node, 500 reads a second, 300 cold gets a second, and imports of existing keys, on simulated time | Before | After |
|---|---|---|
| The gets' p50, and p99 | 19 and 60 ms | 5.6 and 53 ms |
| Imports in 8 s | 3 | 3 |

| Option | Why not |
|---|---|
| A price for each read, out of `import_rate` and `backup_rate` | Those follow the cores, and a disk's cap does not. Any price would be too low for one disk and too high for the next |
| One worker whenever four reads wait | A sound volume of 1 ms always has more than that at it |
| Marking each read as a job's, and ordering them in the table's reader | The mark would have to pass through every iterator, and the device's queue would still be in order |

**The p99 is the import's commit.** Its requests first wait in their ranges, and then go on outside the workers, all at once. That is about two reads for each range, once, and writers wait for them.

## A hot row lost its slot

The test of a capped disk failed about once in ten runs, with cached rows that waited a second. A full bucket of the rows' cache gave up its oldest entry, however often that was read.
That had cost only one read from the page cache. Behind a saturated disk it costs the whole queue. A hit now writes its entry again if it is the next to go.
