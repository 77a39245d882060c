# Tiers, and fewer small runs

All figures are from a shared machine under heavy load, unless they say otherwise. So bytes and counts hold, and times are rough.

## Write amplification

The model of 1 TB wrote 25 bytes of tables for each byte of new rows, and the target is 15. Each of four levels rewrote about five times what came down to it, and
[other ratios between levels](../measurements/terabyte-node.md#write-amplification) had not come near. Only the lowest level has to be merged into, since only its garbage matters. So the others became tiers, each of which writes an entry once.

These are the blocks' bytes on days 3 to 6, at a scale of 1,024, without the filters.

| Runs in a tier | Flushes; young runs | Tiers | Lowest level | All | Runs at the days' ends |
|---|---|---|---|---|---|
| Four | 1.2; 2.3 | 4.1 to 7.3 | 3.9 to 5.5 | 13.3 to 15.3 | 5 to 15 |
| Six | The same | 3.5 to 4.6 | The same | 11.0 to 13.5 | 11 to 19 |

We took five. With the filters, at a scale of 256, day 3 then gave 14.3 where the levels gave 24.8. [The manual](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb) has the later days.

| What it costs elsewhere | Levels | Tiers |
|---|---|---|
| Space on day 3 | 1.06 | 1.06 |
| File reads for a cold get; a timeline | 1.02; 1.35 | 1.03; 1.35 |
| Scattered writes of 320 MB into 800 MB, as fast as they go, with a buffer of 512 KiB and a disk in memory: until all are taken; CPU; the longest commit | 19 s; 17 s; 69 ms | 9 s; 9 s; 41 ms |
| The most runs meanwhile | 24 | 37 |

So a store of 4 GiB or more has more runs, and one of 1 TB about twice as many. Filters hide that from gets and from scans within a folder. Other short scans, and those of a folder that is written all day, read a block of each run. In the model of 100 GB, with the timeline's start left open, that was 6.8, 7.0 and 11.5 reads at three days' ends, for 7.2, 5.2 and 6.1.
Smaller stores are merged as before, and so is the main job's at machine size.

A tier's merge may be 100 GB. It goes a few tables at a time, and the young runs have their turns between. Tiers are places in the manifest's list of runs, so its format is the same, and an old store's levels become the last tiers' runs.

**Checks.** `TestTiersDropOnlyGarbage` erases and collects versions at random under the compactor's own plan, from an old store's shape on. With [570](../bugs/570-compaction-drops-a-row-beneath-an-erased-version.md) put back, two of six
histories of twice its length failed. `TestRandomHistoriesMatchAModel` now gives some trees a lowest level large enough for tiers, under power cuts, replacements and ingests.

## Small runs

**A wrong guess.** From the code, [we had taken](datapath-cost.md) each block of the main job's imports to end the write buffer. A trace of three nodes showed four full buffers each, and no other flush that those imports caused.
Among live rows a block has at most 128 KiB, and only a batch of 256 KiB got a flush of its own. So this gains the main job nothing.

It did happen to tiny rows, whose entries are several times their block, and to most steps of a collection. Now a collection commits 128 KiB at a time, and only a batch of 1 MiB gets a flush.
A batch below that holds up other writers while it is inserted, by estimate for up to 6 ms. These are single runs of one engine, each beside 300,000 posts.

| | Flushes | Compacted, MB | CPU with the posts', s |
|---|---|---|---|
| 300 blocks of rows of 13 bytes | 301, now 5 | 547, now 98 | 12.8, now 5.5 |
| 100 collections of 10,000 versions | 101, now 4 | 390, now 0 | 13.2, now 4.4 |

## Small tables

An import into empty ranges leaves a table for each block. Larger blocks would take memory and hold up the log, and joining at once would take the disk from the import.
So they are joined ten minutes after the last ingest. That writes the import once more, mostly by copying blocks. A run with over 16,384 slices is still joined at once.

## Gets and timelines: nearly no gain

A get that misses the row cache spends 24% on the read from the page cache, 21 on decompressing, 16 in the index, 10 on the block's heads and 7 on its checksum.
The times below are the thread's CPU on 1 GB, with the variants taking 100 turns in one process.

| Tried | Result | Verdict |
|---|---|---|
| Reading a head with no branch on its lengths | A block's keys take 700 ns for 950, and finding one 350 for 500. A get gains 0 to 2%, and a timeline 3% | Kept |
| Blocks of 4 KiB, where a cache of 48 MiB gives 7.4 | A get takes 9.0 µs for 9.8, and a timeline 17.7 for 19.4 | Dropped: by estimate the indexes then just fit, and a little more data would cost a second read |
| Caching a row only at its second miss | 27.8% of Zipf 0.99 over 1.5 M keys miss 24 MiB, for 30.3 | Dropped: a row that is read and then checked at its commit would miss twice |
| Writing a cached row again sooner | 30.1 and 30.5% | Dropped |

Compactions' profile is as flat: compression 18%, system calls 11, copying 10, checksums and hashes 8.

## Repair

The limit was the default `repair_rate`, whose cost to the traffic had not been measured. It is now twice as high, and a loaded node sends an eighth of it, which is 32 MiB/s as before. These are alternating runs of
`bench repair --cpus 0-23 --rows 3000000 --rates 100000 --handles 16`, on a machine of 32 cores that ran nothing else. Its host was busy in all but the last. Two senders rebuild 1.6 GB, and the time runs until `status` is healthy.

| `repair_rate` | From each sender, MB/s | Reads' p99 before and during, ms | Transactions' | Cores' wait for the host, s |
|---|---|---|---|---|
| 128 MiB | 119 | 11.5, 9.7 | 32, 31 | 63 |
| 256 MiB | 224 | 8.9, 11.8 | 25, 34 | 56 |
| 128 MiB | 108 | 11.1, 16.6 | 34, 47 | 97 |
| 256 MiB | 121 | 37, 27 | 115, 113 | 216 |
| 128 MiB | 129 | 9.1, 10.1 | 27, 32 | 72 |
| 256 MiB | 232 | 8.1, 9.9 | 24, 27 | 2 |

The target of 250 is still missed, and a byte costs as much CPU as before. Sending stored blocks was not built. In a store of some age nearly every block of the lowest level has newer entries above it, so one side must still merge.
