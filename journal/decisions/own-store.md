# A store of our own

**Problem.** On the ledger mix with data beyond the caches, Pebble took 25 or more µs of every request, and the target allows 22 for
everything. A quarter of gets miss the cache of newest versions, mostly at a key's first read, so a better cache could not help. A miss
cost about 55 µs, spread over iterator set-up, the skip list, and each level's filter, index and block in the block cache.
[No setting had moved that](store-cost.md). And a scan for one row behind a million deleted ones took 300 ms for as long as history was kept.

## The options

- **Pebble as it was** (`f48fc6e`).
- **Pebble with current rows in a key space of their own** (`3f81988`, removed by `6afe325`). Each write also sets its key there, and a deletion removes it. It is
  right only for what the benchmark does, so its costs are a floor. Each replica builds the current rows of an import or snapshot for itself,
  which a finished version could do more cheaply.
- **A tree of our own** (`f5748e3`, `02e6801`), which [the manual](../../internal/storage/lsm/FORMAT.md) describes.

`go test ./internal/storage/mvcc -run - -bench . -benchtime 1x`, with no cgo, as released: 500,000 shipments (3 M rows), a cache of 48 MiB, then
700,000 posts. Three alternating runs on an 8-core AMD EPYC virtual machine that ran nothing else. Figures are the process's CPU, with the compactions
that follow, as the median and range.

| | Pebble | Current rows apart, on Pebble | Ours |
|---|---|---|---|
| Get that misses the cache, µs | 64 (44–71) | 43 (41–56) | **9.5** (9.2–10.3) |
| Newest five events, µs | 76 (69–96) | 47 (42–71) | **25** (23–27) |
| Record that is not there, µs | 9.0 (6.9–11.1) | 5.7 (4.9–7.7) | **2.1** (2.0–2.2) |
| Post of two rows and a record, µs | 17.5 (16.1–17.8) | 46 (42–52) | **10.3** (7.9–10.6) |
| Export of the last 5,000 posts, ms | 48 (39–53) | 25 (24–30) | **11** (7–13) |
| Import of all rows, s | 5.0 (4.5–5.1) | 12.5 (9.9–13.8) | **3.4** (2.9–3.8) |
| Export of all rows, s | 3.4 (3.0–3.7) | 3.7 (3.5–4.8) | 3.4 (2.8–3.6) |
| Snapshot of all rows, sent and applied, s | 11.6 (10.5–11.8) | 20 (13–24) | **4.3** (4.3–4.6) |
| Scan for one row behind none, µs | 33 (24–58) | 33 (28–44) | 33 (26–37) |
| Behind a million just deleted, from the second on, µs | 527,000 (390,000–554,000) | 2,200 (2,100–3,600) | **14** (10–32) |

With `-shipments 1800000`, of which a range of about 512 MiB is half, while another process dropped the store's files from the page cache five
times a second. That stands in for data beyond memory. The host may still have cached the disk. One run each, as CPU and then elapsed time.

| | Pebble | Current rows apart | Ours |
|---|---|---|---|
| Get, µs | 166, 219 | 167, 214 | 84, 124 |
| Newest five events, µs | 360, 475 | **160, 210** | 230, 340 |
| Post, µs | 17, 7.2 | 49, 12 | 6.9, 3.8 |
| Import of all rows, s | 14.9, 13.1 | 37, 31 | 8.4, 8.4 |
| Choosing a split key, ms | 2.4, 3.4 | 3.3, 4.9 | 3.4, 2.7 |
| Export of the range, s | 5.4, 5.0 | 5.4, 4.7 | 4.5, 3.4 |
| Snapshot of the range, s | 17.0, 9.3 | 31 of CPU | 7.0, 4.6 |

The variant on Pebble gains a third on reads and loses more than that on writes, which three replicas pay for. It was not run in a node.

**In nodes.** Three nodes on five cores took the quiet ledger mix with 500,000 shipments in 1,500 ranges, at 40,000 requests/s for 30 s. The store's share comes from profiles of all three.
The first two pairs ran on one machine with `f5748e3`. The last three ran on another with `02e6801`, on a main that was a quarter of an hour newer than Pebble's.

| | Pebble | Ours |
|---|---|---|
| The store, µs for each request | 25, 31, 32, 44, 24 | 14, 12, 13, 10, 8 |
| Row operations per core-second | 13,900, 12,900, 13,800, 11,300, 14,400 | 14,900, 14,800, 14,600, 16,300, 21,600 |
| Transactions' p99, ms | 104, 108, 83, overloaded, 40 | 55, 47, 108, 50, 8,300 |

I did not find the cause of the last run's delays. No write waited for a flush, no node had more than four runs, and the nodes had cores to spare. Profiles were being read on the same machine,
which may have starved the clients. Four more runs with nothing beside them had p99s of 24 to 27 ms, and 9 to 11 µs in the store.

The nodes filled most of their cores either way, so the second row gains less than the first. With five nodes and 600 ranges being spread, where every move flushes and nothing
now paces that, one run each gave p99s of 1.8 and 7.3 ms against Pebble's 3.2 and 12.4.

Through three real nodes, an unsorted import of 3 M rows took 4.3, 1.8 and 2.0 s against Pebble's 3.6, 3.1 and 3.2, in alternating runs of which ours
had the first on a cold machine. Aborting it took 1.1, 0.6 and 0.5 s against 0.9, 0.9 and 1.0. A transaction that scans for one row took a median of 0.11–0.32 ms behind no
deleted row and 0.16–0.21 ms behind a million; the first such scan took 0.8–1.4 and 0.4–0.9 ms. On Pebble it took 0.57 and 325 ms, in one run.

**Choice.** Ours. It wins widely on reads, snapshots and deleted rows, and by less on writes. It did not reach the aim of a quarter of Pebble's cost.
The price is about 3,700 lines that hold every row, and a rewrite of each store at the upgrade.

## Why it has this shape

A miss in the processor's cache takes about 300 ns on these machines, so each choice counts those and system calls.

| Choice | Instead of | Why |
|---|---|---|
| One tree with levels | A store for each range | At 1 TB a flush would give each range a few KB, and each would merge and sync its own small files. Not built |
| Runs of slices | Range deletions | Removing, replacing and ingesting only change bounds, and no read ever meets a range deletion. A compaction leaves alone what was replaced while it ran |
| Our own tables | Pebble's `sstable` | Its iterators and block cache are where the 55 µs went. It was measured only inside Pebble. Compression, hashing and the file system are libraries' |
| No block cache | One | A read of one block from the page cache took less than Pebble's look-ups. Hot rows are in the cache of newest versions |
| Filter pages chosen by hash | Pebble's filter for each table | A page can be loaded alone, needs no index, and the key is hashed once for all runs |
| History as a second stream in each table | A second key space | A row is written once. The variant on Pebble shows what writing it twice costs |
| A B+tree over appended entries | A hash table, sorted late | Scans touch all parts of the buffer all the time, so it would be sorted anyway |
| A manifest that is replaced whole | A log of edits | A log that was cut short looks like a crash, and would silently bring back an older state |
| Large ingests and clears as a buffer of their own | Files with the applied index in them | They keep the batches' order with no flush to wait for |

**Deleted rows.** Keeping history apart does not help a queue. Its deletions lie above their rows until a compaction, and stay until they are collected. So the store remembers
spans in which every key is deleted, and a write takes its key out of them. It searches around one in 256 deletions as they arrive, so the first scan is quick too. That would work on Pebble as well.
The spans are lost at a restart and do not travel in snapshots.

## Wrong guesses

- I expected an insert to take 1 µs. It did in the benchmark, and took about 2.8 in a node, whose cores wake cold. Nearly half went to keys near the root, where abbreviations tie.
  `02e6801` searches those nodes as a trie and takes a batch down the tree together. That saved less than I expected: inserts took 2.0 and 2.2 µs of each request with it, and 2.2 and 2.4 without.
- I expected the newest five events to take 25 µs in a node too, and so built no filter for prefixes. They take about 65, since every run's metadata is cold as well as its block. A get
  takes about 18. Fewer runs, or such a filter, is the next thing to try.
- Writes gained least. Inserting, flushing and compacting take about a third each, and a quarter of the last two is compression.

## How it was checked

`lsm.TestRandomHistoriesMatchAModel` compares every kind of read with a map, on buffers from 512 bytes up, while calls to the disk fail and the power is cut at random. 450 histories passed,
as did 600 of the simulator's seeds and two fault runs of three minutes. None of them found a bug. A cluster of the first release that was killed just after an import had the same fingerprint after the upgrade.

**Not measured:** a store above 2 GB. Levels beyond the second, and indexes beyond the cache, have run only with tiny settings. Nor is a compaction's rate limited.
