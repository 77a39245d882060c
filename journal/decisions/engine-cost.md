# What the engine costs in the main job, and at size

**Problem.** In a profile of the main job, [the engine](own-store.md) took a quarter of the nodes' CPU, or 20 µs for each request, where the target
allows 22 for everything. A get that missed the row cache also left the stream's reader for a worker, in case it needed the disk. And no store had held more than 2 GB.

Unless a line says otherwise, figures are from single runs of three nodes on eight or nine cores of a virtual machine whose other cores were busy. They are rough.
A cache miss cost 500 ns there.

## What changed

| Change | Why |
|---|---|
| A read first asks the kernel not to wait (`RWF_NOWAIT`), and a *brief* one gives up if it would | Gets, short scans and commits can stay on the thread that read them |
| A block's keys lie apart from its compressed values | A seek decompresses nothing, and S2 has far fewer matches to encode and decode |
| A merge copies a block in which no other run has a key | Skewed writes leave most of a level's blocks alone. The block after a copied one may grow by half, or one new row would shift all later bounds |
| No level under 512 MiB | A level of 100 MB above one of 900 had every few flushes rewrite both |
| A filter for each buffer | Nine in ten gets that miss the row cache are for keys that the buffer lacks, and each went down its tree |
| Sorted batches share their way down the buffer's tree | An import's rows |
| Merges and sorts sleep after each 400 µs | Yielding is not enough: Go looks at the network only when no goroutine is ready, or every 10 ms |

A third of the main job (500,000 shipments, a cache of 16 MiB) ran at 70,000 requests/s for 50 s, before (`fb5fb21`) and after (`d4d029f` and a few later commits). The second run also has huge
pages for the heap and fewer records for each transaction, and its profiles cover 7% less time.

| Core-seconds, all nodes | Before | After |
|---|---|---|
| Gets | 25.8 | 19.2 |
| Scans | 8.8 | 6.7 |
| Inserts, of imports too | 11.0 | 6.5 |
| Flushes | 3.5 | 2.3 |
| Compactions | 12.0 | 4.0 |
| Backups | 5.6 | 4.8 |
| Imports and the abort: sorting, and the holders' steps | 3.0 | 2.8 |
| The same: applying, with the inserts above | 3.3 | 1.9 |

**The aim was a third of each, and only compactions reached it.** A get that misses costs 11 to 13 µs: 4 in the system call, 4.5 on the way through filters and indexes,
and 2.5 to spell out keys and decompress values. A scan of five rows costs 40 to 50, since it reads a block of each of three or four runs. An insert costs about 2.
Scaled to the whole job, imports and backups with their share of the merges take about 0.6 of a core, down from 0.95, and the purge about 0.1 more. The aim was 0.5 for all.
At 80,000 requests/s, backups or imports back to back raised the reads' p99 from 5.3 ms to 5.6 and 5.5, and the transactions' not at all.

## What did not pay

| Tried | Result |
|---|---|
| Reading blocks through a mapping (`359f5c2`, removed by `d4d029f`) | On the quiet mix at 100,000 requests/s, gets and scans took 7.1 core-seconds against 8.2, of 55, and the rate per core did not change. A finished version would have to know which pages are cached, since a fault blocks a thread with its processor. And the page cache would count as the node's memory |
| A row cache with a queue for newcomers, and a memory of evicted keys | Simulated on the ledger's reads with moving leases: 26.9% misses at best, against 27.7%. Most misses are a key's first read since the hot set moved, so even a cache 40% larger misses 26.0% |

| Not built | Why |
|---|---|
| An import's rows as tables among live rows | It would save about 0.1 core. But a table would have to go beneath buffered writes, and be ordered against a copy of the same rows |
| Blocks of 2 KiB | About 1.7 µs for each get, for an index twice the size, which no longer fits the cache |
| Filters for prefixes | The engine does not know where keys' prefixes end. And most timelines are of shipments that every run has |

**Wrong guesses.** I expected a better cache policy to remove a sixth of the misses, and a mapping to save twice what it did. And my first rule for small levels made
a compaction keep a whole level's old tables until its end, which for a store of 4 GB was as much again. `914a56f` frees them every four jobs.

## At size

`BenchmarkLedger` ran on two threads with 18 M shipments (about 10 GB, before these changes), and with 14 M and 10 M posts (10.7 GB, after). Nothing failed. The second ended with four runs
and had compacted 10.8 GB for 75 flushes. Its directory never exceeded 11.4 GB, and the process 1 GB. Exporting a range of 512 MiB took 2 to 6 s, its snapshot 3 to 7 s,
and choosing a split key or removing it at most 15 ms. The files were in the page cache.

Reading the code for 1 TB found three things, none of them measured at that size:

- Top indexes take about 300 MB there, more than the default cache, so most reads would have loaded one. They now stay in memory, beside the cache.
- 8,192 tables could be open whatever the process's limit. It is now half of that limit, up to 32,768.
- The manifest was written by reflection, at each flush. It is still rewritten whole: about 3 MB for 16,384 slices.

## Exports' memory

Measured again on this engine, exports of the largest values took 75 to 113 MiB, where 64 are allowed. Each page left about 4 MB of garbage, and what is made during a collection counts as live.
Reading such pages one at a time gave 62 to 68. Sharing large buffers among reads and pages gave 60 to 72, and with four exports in place of five, 44 to 53. That is what stayed.

## Deleted rows after a restart

The spans of deleted rows were lost at a restart, so the first scan read them all. Storing the spans would make them data that has to be right. The tree instead keeps only
where the long ones start, and the store searches from there again when it opens. A snapshot's receiver samples deletions in the same way.

That does not help a scan across many ranges whose rows are all deleted. It makes a round trip to each, and those ranges cannot merge until their history is collected.
