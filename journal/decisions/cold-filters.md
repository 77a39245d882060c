# The main job on cold data

The target is the main job within 10 and 50 ms, on a disk that takes 1 ms, with caches of a 130th of the store, at three quarters of the warm figure for each core. **It is missed.**
The job used to collapse there. It now keeps up with 90,000 requests a second, with reads' p99 at 12 to 14 ms, and at about 0.6 of the warm figure.

## The runs

Each is a single run on 32 cores that ran nothing else, with the command of [machine size](../../docs/reference/performance.md#machine-size) and `--node-cache 6MiB --cold --disk-delay 1ms`.
The first three shared one machine, and the others another. No run that ended had a wrong answer or a failed request. Counts are of all three nodes, from the 3rd to the 11th second.

| Code | Requests/s | Per core-second | p99 of reads; of transactions, ms | Pages of indexes and filters read a second | Reads of the device a second | Cores that the host took |
|---|---|---|---|---|---|---|
| `901ef8be`, warm, with 48 MiB | 70,000 | 19,343 | 8.9; 34 | 215 | 0 | 0.3 |
| `901ef8be` | 70,000 | Fell behind, and was stopped | Over 30,000 | 67,600 | 29,600 | 3.4 |
| `901ef8be` | 130,000 | The same. It answered about 65,000 a second | Over 40,000 | 42,300 | 46,000 | 1.1 |
| With all below | 70,000 | 11,587 | **12.4;** 39 | 40 | 29,100 | 0.2 |
| With all below | 90,000 | 14,125 | **14.3;** 41 | 35 | 36,100 | 0.0 |
| With all below | 110,000 | Fell behind after 50 s, and was stopped | Over 60,000 | 72 | 49,100 | 0.3 |

**The three nodes share one real disk** beneath the imitated one. It gave 72,000 reads a second of 4 KiB, 56,000 of 12 KiB and 29,000 of 32 KiB. Half of the requests miss, so the warm rate of 230,000 cannot be offered there.
The run at 110,000 was near that cap from its start. Why it never recovered was not traced.

## The cause

A get read two to four pages of filters and indexes, one after another. A log of the tree's shape showed why. A store of 0.8 GB has no tiers, so its young runs may hold half as much as the lowest level, where a large store's tiers hold an eighth.
Their filters list folders too, and take a 25th of them: 10 MB after the load, for a cache of 6. They also had small blocks, as had the first 512 MiB of the lowest level.

**My wrong guess** was that the cost of a miss was the gap. The counters were there all along, and one look at `waybill_index_cache_misses_total` settled it.

## What each change gained

These are quiet runs of the same store at 20,000 requests a second, on four busy cores. Only the counts mean much.

| Change | Gain |
|---|---|
| A tree of over 32 times its cache gives large blocks to its young runs, and sinks them at 8 times the cache. With it, `--cold` waits for the merges that follow the load | 19,600 pages a second became 49, and 20,800 reads of the device 9,500. The two were not run apart. The nodes' merges wrote 2.4 GB each in place of 1.8 |
| The worker that waits starts the direct transfers, outside their lock | That call was 9% of the nodes' samples, all on the reactor. It is now 8%, all on workers. The reactor's share fell from 59% to 50 |
| An index is held as differences, in groups of four | 1.6 GB for each TB in place of 3.4. Blocks grow half as soon. [The model of 1 TB](../measurements/terabyte-node.md#which-targets-hold) now meets its reads with 6 GB |

The first matters only with a `--cache` under 128 MiB. A node of 1 TB already had that shape. The wait is a change to the benchmark, and the runs of `901ef8be` lack it; those stayed behind for 80 s, so it is not what they lacked.

**The smaller index is slower.** A search of a page took 180 ns in place of 53, and 430 in place of 120 when it was not in the processor's cache. Searches were 2.5% of a warm profile.
The warm main job's blocks become 4 KiB in place of up to 7, which should about pay for that. It was not timed for this change alone.

| Tried | Result |
|---|---|
| Groups of eight | 1.4 GB for each TB, and 230 ns. Not kept |
| Indexes in a third of the cache, for blocks of 20 KiB | Reads of 7 KiB in place of 12. It left too little for an import's filters by arithmetic, so the quarter stayed |

The imitated millisecond runs from a brief read's first try, and the real transfer starts a little later, once a worker has woken. So that wake-up does not show in these latencies.

## What stands in the way

- **Latency.** Warm reads already take 8.9 ms at p99, mostly [waiting for batches](batching.md), and a miss adds one. Of the ten-second periods that one client logged at 70,000 and 90,000, three had 9.2 ms, and the others up to 61.
  Backups and merges read through the same real disk, which is the likely cause. It was not shown.
- **CPU.** A packet has about two misses at these rates, so little is shared. They take a call to start them, a worker's waking and sleep, and a second packet for their answers.
  Reading blocks was 15% of the samples, workers 26% with much of that, and sending 14%. The second try on the reactor is only 2.5%, so it stays.
- **A miss** still reads about 10 KiB, where the target is 4.
