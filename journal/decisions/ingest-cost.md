# What an ingest costs, and keeping it out of the traffic's way

What this says of Pebble held until the store became [our own](own-store.md).

**Problem.** A restore took as long as etcd's to one member, where the aim is half. Imports and aborts raised the p99 of
reads 4.7 times and that of transactions 10 times, where the aim is a quarter more.

Unless it says otherwise, three nodes shared an 8-core virtual machine. Current figures are in [the manual](../measurements/earlier-figures.md#bulk-work).

## Filling empty spans

Each replica unpacked a block, built the same file from it, added two tiny files for the range's state and applied index,
and waited for a flush so that the index was in order. The log had written the same rows just before.

| Step | Restore of 1 M rows (280 MB) |
|---|---|
| Before | 1.09 s, one warm run |
| `4fe8f61`: the holder builds the file and replicates its bytes. The index follows in a batch, with no flush | 0.60 and 0.67 s, alternating with it |
| `14454af`: a range takes several files at once | Not timed by itself. A third to a half of the files had been built twice |
| Later, with the host busier: without the next step | 1.01–1.25 s, four runs |
| `11531eb`: the log keeps the file apart, and Pebble links to it | 0.66–0.82 s, alternating with those |

**Why the index may lag.** R2 ordered every ingest after the range's earlier writes, which is what needed the flush. But new
hidden rows are written blindly at a fixed position, as transactions' rows are. If a crash keeps the file and loses the index,
no read sees the rows, and the entry stores them again. Moves, clears and snapshots still carry the index.

**The annex.** The log's writer waits for the file and its directory before it writes the frame that names it, or a crash would not
leave a prefix. That is two more syncs in such a frame. A dropped entry's file stays until its segment is cut.

**My wrong guess was the disk.** With stores on tmpfs the ingest still took 450 ms of 590. In a profile, a third of the nodes' 4.6
core-seconds went to getting pages for the page cache, and another quarter to faults on fresh heap. On these machines, writing
400 MiB ran at 380 MB/s into memory that was never touched, and at 3.2 GB/s the second time. So the first run of any bulk work is
up to three times slower, and the bytes written and allocated matter more than the work done on them. The annex took the 4.6
core-seconds to 3.4.

Of those 3.4, writing three copies takes 0.7, faults on the heap 0.75, building the files 0.4, and reading and hashing the chain 0.7.
A file is still copied by the encoder, by Raft and by each receiver.

**Where it stands.** On a quiet machine with 12 cores, in three alternating runs, the restore went from 1.26 s (1.21–2.71) to
0.86 s (0.69–0.88) at `021e242`, against 1.05 s for etcd. That is 1.2 times its speed, and the aim is missed. On the 8-core machine
etcd took 1.77 s and the restore 0.81 s, so the ratio depends on the machine. Three replicas write 450 MB to one disk where etcd writes one copy.

Settings did not help there, in two runs each against 0.66–0.82 s: eight merges a node took 0.77 and 0.84 s, blocks of 1 MiB 0.85 and
0.88, blocks of 16 MiB 0.97 and 0.94, and stores on tmpfs 0.75 and 0.61. In one traced run of 841 ms, splitting took 136 and the commit 55.
Most of a split is the wait for the directory, which only the last level needs. That is the next thing to try.

| Not built | Why |
|---|---|
| Direct I/O for the files | The rows' first readers would go to the disk |
| Reusing blocks | A request that was given up may still be queued somewhere, and would ingest other rows |
| One Pebble ingest for many ranges | With the flush gone, ingests take 3% of the CPU |

## From a client's file

An import of 280 MB took 1.05 to 1.11 s on 12 idle cores, in two warm runs: 0.52 for the upload, 0.04 for the last sort, 0.05 for splits, 0.41 for the ingest and 0.05 for the commit.

| Change | Gain by itself |
|---|---|
| Sorting by radix, with eight more bytes of the keys wherever those tie. It is in the times above | Comparisons had been 8% of the nodes' CPU in a profile of an import among live rows. Not timed |
| The client reads in pieces of 256 KiB, passes UTF-8 through no decoder, and uses its buffers again | The upload took 0.45 s |
| [Counting tables by their footers](heavy-chains.md#what-a-restore-costs) | The commit took 0.03 s. With the line above, the import took 1.03 and 1.04 |
| The node copies each message once, into memory that it has not cleared | Not timed. Its sender waits meanwhile, and the two copies were 1.3% of a profile of all the CPU |

## Among live rows

Rows already went as batches of 128 KiB, four at a time. Timing the two halves apart showed that the abort was the worse: it asked
256 ranges at once. The ledger mix ran at 15,000 requests/s on six cores, with a p99 of 2.8 ms for reads and 5.9 ms for
transactions, beside an import of 363,636 rows into 250 ranges. Each row of the table is one run.

| `import_rate` | Import, s | p99 of reads and transactions, ms | Abort, s | p99, ms |
|---|---|---|---|---|
| No limit | 0.5 | 5.4, 20 | 0.2 | 20, 124 |
| 4 MiB, in parts of 32 KiB | 1.5 | 5.0, 18 | 0.9 | 3.6, 12 |
| 2 MiB | 2.3 | 4.0, 16 | 1.1 | 2.9, 7.3 |
| 1 MiB | 4.5 | 3.1, 8.3 | 2.1 | 3.4, 10 |
| 512 KiB | 8.9 | 3.1, 11 | 3.8 | 2.7, 6.4 |
| 1 MiB, in parts of 8 KiB | 5.2 | 3.6, 15 | 2.1 | 3.7, 11 |
| **1 MiB, in parts of 128 KiB** | 4.5 | 2.8, 7.2 | 2.1 | 3.7, 12 |

The windows are short, and the aborts at 1 MiB, which are all alike, ranged from 6.6 to 12 ms. I expected smaller parts to disturb
less, and they did not. At 512 KiB the import disturbed no less. The price is an import that takes nine times as long beside traffic.
In a profile of the whole main job, ingesting was then about 3% of the nodes' CPU, and compactions of all causes 9%.

Over 15 s of imports and aborts back to back, at `11531eb`, the p99 of reads rose from 2.7 to 3.2 ms (3.0–3.3), and that of
transactions from 5.7 to 8.8 ms (7.8–9.3), in three runs. So reads meet the aim and transactions miss it. Batches for files, a lower
rate and smaller parts have all been tried. I suspect the flushes and compactions that the rows bring on, which no rate here paces,
but did not show it.

The throttle is the backups'. It compared a counter with its last reading, so a request from an hour before made a job start slowly.
It now asks how long the node has been idle.

**An abort must not cost more than its import.** A row is charged no more to clear than to ingest. The search for an import's rows
read every live row of its span, so 1,000 rows spread over a terabyte meant reading the terabyte. After 400 entries without one of
them it now skips by the time filter. Such a page is never introduced again, since its live bytes are unknown.
