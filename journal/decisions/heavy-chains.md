# Restoring a heavy chain from storage like S3

## The problem

A week's increments outweigh their full backup, and S3 takes about 30 ms over a request. Our largest run had increments of a thousandth of
its full backup, and our blob server answers at once. `bench heavychain` puts both right. On a chain of 2.1 GB, `72cf4eef` made 23,505 reads of 96 KiB,
and took 2.7 times as long as for one full backup of the same state. Its objects had 3.5 MiB, and an expiry deleted them one by one.

[The manual](../measurements/earlier-figures.md#long-chains) has the current figures. Those below that say "idle" are medians of three on that machine. The others are single runs on four
busy cores with a chain of 0.8 GB, where CPU time varied by half from run to run, so only their counts mean much.

## Large requests in little memory

A node gives 64 MiB to its four exports, and 32 MiB to each of its four merges. One MiB for each of 170 links does not fit, nor does one object of 32 MiB for each export.

| Option | Verdict |
|---|---|
| Multipart uploads | Not built. Parts of 5 MiB are as many requests as before. One that is never finished costs storage that no listing shows |
| Keep each link's answer open, and read it slowly | Not built. That is 680 connections a node, and the memory only moves to their sockets |
| One merge a node, with all 128 MiB | Not built. It gives 750 KB a link with nothing fetched ahead |
| Merge some links at a time | Not built. It writes the rows twice, and partial merges are where deletions get lost |
| **A spool of scratch files** | Chosen. It serves both ways, and asks nothing new of the server |

The spool is page cache while memory is plentiful, and disk when it is not. It costs two copies of the stored bytes: 3.8% of a heavy restore's CPU in a profile.
Nothing trusts it. A block that fails its hash is fetched again before the backup is blamed, and an upload withholds its last bytes unless they complete the checksum that was taken in memory.

**The spool alone gained next to nothing:** 14,552 reads became 13,627. I had blamed the memory, but the bytes were not next to each other. Each node writes
its own ranges, so what a link has of some keys lies in one *run* for each range. A run has an index, which took a request of its own, and a unit's bound made four requests of two.

| Change | Gain |
|---|---|
| An index says how many bytes before it hold its blocks, and comes with them | Half the requests for a run that has an index |
| Units end between ranges, and the job's owner reads the upper indexes once for all units | With the above, one request for each run: 96 for 48 links of two ranges, which a test asserts |
| Larger units where runs are too small to have an index | With both, 13,627 reads became 5,406 |
| Several batches of a heavy link in flight | One full backup: 5.4 s became 3.6 s, idle |
| The planner reads neighbouring indexes side by side | It had taken 2.0 s of a restore of 4.8 s, for 64 reads in turn |
| Idle nodes take the last units of busy ones | With the line above and twice as many units, the 2.1 GB chain went from 8.0 to 7.1 s, idle, but from 7,907 reads to 12,523 |

So a read is as large as a range's share of a link. The chain of 20 GB first came to 815 KiB a read, which missed the aim of 1 MiB. Its full backup had 62 ranges' worth of rows, but each incremental took about 130 reads; I suspect splits by load, and did not count them.
Only sending all of a stretch of keys to one writer would make reads independent of ranges. That would send most of every incremental over the network, and ask each idle range from another node, for a restore that already meets its time. It was not built.

One node's runs lie side by side in its object, so a unit of several ranges reads them together. A first trial gained nothing (1,793 reads became 1,768), because its chain had hardly more ranges than units.
A scale model has the same bytes in each run as the chain of 20 GB: 15 links of 1.5 GB in all, on a ledger split 95 times.

| Units | Reads in the model |
|---|---|
| One range each, as before | 1,932 of 782 KiB |
| Up to 6 MiB for each link, three for each merge | 1,552 of 974 KiB |
| Up to 8 MiB for each link, two for each merge | 1,403 of 1,077 KiB |
| **Two whole shares for each merge** | 1,373 of 1,101 KiB |

Their times, 6 to 9 s on busy cores, did not tell them apart. Units grow only where each merge still gets two, since with one the slowest would decide. So a small chain keeps its small reads.
The gain also fades with more nodes, since fewer of a unit's ranges then have the same writer.

## Prefixes, listings and deletions

S3 cuts a busy stretch of names only after minutes, and each job's folder was a new one. A large full backup now uses `data/a/JOB/` to `data/p/JOB/`, so the cuts outlast the job. Incrementals do not:
a restore reads those of 169 jobs at once, and a backup every 10 s would list sixteen more folders each time. No run here reached S3's rate for one prefix, so this gain is reasoned and not measured.

With objects of 64 MiB, 90 TB is 1,400 pages of listing and as many batches of deletions. One node does that in minutes, and S3 counts each deleted object against its rate anyway. So that work is not spread over the nodes.
Expiring the 2.1 GB chain down to a base took 2,716 deletions and 37 s before, and 7 and 15 s after, in one idle run each.

## What a restore costs

The ledger's mean row has 153 bytes, and 85 in one copy of the store. The floor for one, from one full backup, on these cores:

| Work | ns | Basis |
|---|---|---|
| The row's SHA-256, for the fingerprint | 210 | Measured, on a busy core |
| The block's SHA-256 | 70 | 1.1 GB/s |
| Decompressing, and compressing for the store | 130 | From a profile |
| Five passes through a socket, and three into files | 220 | 3 GB/s, assumed |
| **In all** | **630** | **135 MB of one copy for each core-second** |

A heavy chain has 2.5 times the versions to fetch, hash and decompress, and must order them, for about 350 ns more. So even at the floor it costs one and a half times
the CPU of one full backup. Today, with more spent on ingesting, it costs 1.2 times at 20 GB.

The aim of 60 MB a core-second is missed: it was 40 before the count went by footers. Two things are not explained: at 20 GB one full backup kept only 6 of 12 cores busy where the chain kept 9.6, and at 2.1 GB the chain kept 5.

| Tried | Result |
|---|---|
| Decoding a row in place, with a short path for common lengths | `BenchmarkMerge` of one link: 148 ms became 99. Kept |
| Using an ingest's blocks again, at sender and holder | They were a third of the bytes allocated. With the line above, 37.8 MB a core-second became 39.0, idle. Kept |
| Counting a table's staged rows by its footer (I8), and two fewer passes over each block | On a chain of 0.8 GB and four busy cores, twice in turn: one full backup went from 30.3 and 30.5 MB a core-second to 36.1 and 34.7, and the chain from 19.8 and 18.9 to 22.8 and 21.2. The count had been 13% of a profile. Kept |
| Hashing sixteen rows at once with AVX-512 | 322 ns a row became 157 on a busy core. In a profile, 13.6% of one full backup's restore became 6.0. Dropped: it was a second SHA-256, in our own assembly, in the check by which a restore proves itself. It is commit `0a5b90eb` |
| Decoding in place in a block's three checks, and one bound for each key in place of five | Those checks went from 8.3% of that profile to 5.6. Kept |
| A tournament whose nodes hold the keys' heads and swap without branches, with a prefetch instruction for each link's next row | `BenchmarkMerge` of 170 links, three times in turn on busy cores: 541 to 578 ms became 439 to 475. They were not timed apart. Kept |
| Comparing 16 bytes of key without branches (`3804bfde`) | 289 to 325 ms for 170 links, against 251 to 319. Taken out |
| Touching a link's next row ahead of its turn | 306 to 453 ms. Not kept |
| Hashing a row with one write in place of three | 202 to 230 ns against 218. Not kept |

The footer counts only if the table is whole, has one timestamp and no erasure, and no other entry lies among its keys. Otherwise the rows are read as before.

The hashing was our own assembly, since no library that I know hashes many short messages at once.
A sum needs no order, so rows waited in groups of one padded length. The other two changes were not timed without it.

On four busy cores of an Intel Xeon, with a chain of 1.6 GB and stores in memory, three runs each in turn gave these MB a core-second:

| | One full backup | The chain |
|---|---|---|
| Before those three changes | 53.9, 48.4, 47.7 | 32.0, 29.5, 30.4 |
| With the hashing alone | 53.7, 51.6, 55.3 | 31.9, 32.0, 33.7 |
| With all three | 53.2, 52.4, 53.2 | 35.7, 33.8, 36.2 |

With all three, what was left of one full backup's restore was flat: 21% to build tables, 20% to replicate them, 14% to write them, 11% to check and decode the backup's blocks, and 6% for the fingerprint. A table is copied twice on its way
into Raft, and three times more for each follower. A chain adds 9% for ordering keys and 6% for the spool. Even with all the copies gone, a chain would miss the aim.

## The second run at 20 GB

This is one run of `78c1ce00`, set up as [the first](../measurements/earlier-figures.md#long-chains) but not in turn with it. **That build had the hashing in assembly, which was then dropped, so its times are not the product's.** Its counts do not depend on that.
Every row was compared, and all were right.

| | Seconds | Core-seconds | Requests | MB a core-second |
|---|---|---|---|---|
| Making the full backup | 9.9 | 127 | 137 objects of 53.5 MiB | |
| Restore of one full backup | 45.2 | 243 | 1,504 of 5,318 KiB | 37.4 |
| Of the chain's end | 31.8 | 246 | 18,205 of 1,072 KiB | 37.0 |
| Of a time 42% into the chain | 37.4 | 205 | 8,680 of 1,478 KiB | 43.1 |

The scale model had foretold the reads within 3%. I had expected about 60 MB a core-second for one full backup, and it stayed within the first run's range. Small runs with stores in memory give about 50, so
the disk or the engine's compactions may cost what my profiles never saw. Nothing was profiled at this size, and that is the next step. Both restores took longer than in the first run, by 12% and 19%; the cause is not known.

Two runs of `bench bulk` followed. The full backup took 0.26 and 0.27 s against `pg_dump`'s 1.08 and 1.13, so the hashing showed no gain there. Building the chain took eight minutes of 32 cores.

## An export's memory

With values of 1 MiB, exports took 64 to 72 MiB on eight cores. A heap profile had 20 MiB in the engine's large buffers and 16 in large pages, where the budget has 12 and 15. Both came from a `sync.Pool`,
which sets one aside for each core and keeps them through a collection. They now come from one list of weak pointers, so there are only as many as were in use at once. Holding less of each object would have saved as much,
but sent every incremental through the spool. In eight runs on a busy machine, with 8 and 32 cores, the live heap grew by 49 to 58 MiB.

## The fingerprint

The export hashes each key's newest version as its pages pass, so the sum owes nothing to the packing, the indexes or the merge that it is to check. With the spool, that took a full backup from 9.0 to 11.2 core-seconds, in one idle run each.
An incremental would need the old value of each key that it changes, which is a random read each, so it has a fingerprint only if it is empty. A sum that a compaction took would come from the same merge as the restore's, and prove little.

## Uploads over a long link

A node's window is 64 KiB, and widens only for the message that it is reading, so an upload moved one batch of 0.45 MB a round trip. A wider window would give every caller that memory, and several streams
would need a new call. The client now joins the batches that wait, up to the 4 MiB that any release takes in one message. A dry run of a file of 210 MB at 40 ms took 19.3 to 20.2 s before and 4.2 to 4.5 s after,
three times each in turn. The limit is now 100 MB/s at 40 ms.
