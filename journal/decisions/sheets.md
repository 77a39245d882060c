# Restoring without rebuilding rows

## The problem

A restore took in about 45 MB of one stored copy for each core-second from a full backup, and 33 from a chain of 170 links. Only fetching, hashing and writing three copies
gives 200 on the same machine. The aims are 120 and 60. It also left tables of 2 MB, which the store wrote again to join them. [The manual](../measurements/earlier-figures.md#long-chains) has today's figures.

Unless a line says *idle*, three nodes shared four busy cores. These are core-seconds from profiles of `bench heavychain --rows 5000000`, one run each, which restores 5.3 M rows into 450 MB:

| Work | Full backup, before | With sheets | The chain, before | With sheets |
|---|---|---|---|---|
| Fetch, spool, plan | 0.2 | 0.2 | 2.6 | 2.3 |
| Hash and decompress the blocks | 0.5 | 0.6 | 1.3 | 1.6 |
| Merge | 0.8 | 0.1 | 2.9 | 2.8 |
| Fingerprint | 1.1 | 0 | 1.2 | 1.4 |
| Pack, pass on and check the rows; build tables | 2.5 | 1.1 | 2.8 | 2.0 |
| Replicate and write | 3.1 | 2.7 | 3.8 | 2.7 |
| Scheduler, collector, the rest | 0.7 | 0.6 | 1.4 | 1.1 |
| **In all** | **8.8** | **5.3** | **16.0** | **13.9** |

## Options

| Design | Verdict |
|---|---|
| Store finished tables, link them under a slice that supplies the time and the import, and merge the increments into a run above | Not built. By the table it would save about 1.1 more on a full backup. On the chain it loses: over half of the rows would be replicated twice, which adds about 1.6 and a later compaction, and the fingerprint still needs every row. Every read of the store would have to heed the slice, and the backup's format would be the store's |
| **Sheets:** keys apart from values, and the live values compressed as a table's block has them | Chosen. The range writes new heads, and copies the values |
| Sheets in zstd for full backups too | Not built. Tables would have to read zstd, or restores recompress |

A table's value began with its import's tag, which is new in each restore. So a block may now hold the tag once, before its values. That is the only change to the store's format.

A sheet is copied if no other link has a key from its first to its last, all its versions had appeared, and it lies in the span and in one range. Otherwise its rows are merged as before, into new sheets.
The import status table is asked about each import in the sheet, by the function that guards single rows. Under a new prefix nothing is copied, since each row needs a new hash.

A copied sheet brings its own fingerprint, which the export took from the rows as the ranges gave them. The sum still shows a sheet that is lost or repeated. It no longer shows values that were spoiled between that hash and the block's,
on the exporting node. `verify` and dry runs still do.

## What each change gained

| Change | Gain alone |
|---|---|
| Sheets, with the next two lines. Idle, three runs in turn, 16 M rows | Full backup: 47.5 MB a core-second (45.2–50.1) became 70.9 (70.4–72.5). The chain: 33.7 (32.8–34.1) became 34.5 (33.7–36.1). With values that do not compress, 59.8 became 74.9, and 39.7 became 41.3. No time changed by more than 8% |
| Prefetching a sheet's next version | Merging and hashing the chain on one core: 5.5 s became 5.2. Format 4 takes 4.7 |
| Offset-value codes in the tournament | 5.2 s became 5.0. The tournament itself took a quarter less |
| Tables of up to 16 MiB, where the node serves no client | 15 M rows from a full backup: 16.4 core-seconds became 13.9 to 15.1 |
| The leader finds a large entry through a weak pointer, and sends it from where it lies | 14.1 became 12.1 and 12.6. It had read most tables back from their files |
| Writing those tables with `O_DIRECT` | Idle, three runs in turn: 83 MB a core-second (80–86) against 88 (81–89) without. It is the commit "Write the large tables of a restore past the page cache", and was reverted |
| All that was kept. Idle, three runs in turn, 16 M rows | Full backup: 51.8 (42.7–54.6) became 88.4 (80.6–88.5), and 3.5 s became 3.2. The chain: 33.9 (31.6–36.0) became 35.2 (33.4–36.8), which is within the noise, in the same 6.6 s. **Both aims are missed** |
| A shorter path through the reader for each version | Nothing. Not kept |
| Another library's CRC-32C for side files | 4.1 GB/s became 4.4: it waits for memory. Not kept |

**My wrong guess** was that rows cost most. The idle runs with and without compression fit 12 ms for each MB, and next to nothing for each row. The floor is 5 ms.

**Why times varied so widely** is now known. On these virtual machines, memory that the guest has not used lately is slow to touch. In two profiles of one chain, writing the tables took 0.4 and 3.1 core-seconds, and faults on the heap 0.2 and 3.1.

## The bill

An increment's writer packs one block in 32 both ways, and uses zstd while that saves an eighth. These are MB from `bench heavychain --values`:

| Values | Full backup: format 4; 5 | Increments: format 4; 5 |
|---|---|---|
| Random bytes twice over | 1,153; 1,157 | 1,823; 1,739 |
| Random | 709; 688 | 1,055; 1,015 |
| Text | 83; 98 | 88; 51 |

A full backup's sheets are as large as its store's blocks: 4 KiB here, and 32 in a large store. That costs text a fifth here. It was not measured on a large store.

A full backup each week is two thirds of a year's bytes. With one every four weeks, a restore would read up to 2.8 times the state. Tiers of merged links would store the increments up to three more times, and a base gives up times.
So the schedule merges the whole chain each week, and deletes all such merges but two. Those are made of sheets that a restore can copy. For 37 TB of rows and 17 TB of increments a week, a year
then takes 1.44 PB in place of 2.8 by arithmetic, and less by what zstd saves. A merge costs about the CPU of the full backup that it replaces. The default stays a week, since only a full backup reads the cluster afresh.

## Repair

A range's copy now carries a block as it is stored, if its keys have no history and no newer run has one among them. The receiver still checks each entry. For 2 M rows in blocks of 4 KiB, these are stored MB for each core-second, medians of three on one busy machine with no network:

| Rows changed at random since the last compaction | Sender: before; now | Both ends: before; now |
|---|---|---|
| None | 232; 510 | 116; 183 |
| 1% | 233; 388 | 115; 157 |
| 10% | 226; 214 | 108; 109 |

So it helps where old rows lie still, and not under writes that are spread evenly. That would take sending each run by itself, and a store that can take several runs in one step.

## What stands in the way

[A later study](cold-memory.md) took up the chain's time and the large store.

- **The chain.** It has 2.5 versions for each row, and each of its sheets has changed, so nothing is copied. No step takes over a fifth. Hashing, decompressing, compressing and the kernel's copies alone come to about 4 of the 13.9 above. The way round is the schedule's merge.
- **A full backup** still costs 2.3 times the floor. In a profile, half is replication and writing, and a fifth the tables' heads and filters.
- **The chain takes 2.0 times the full backup's time** at 2.9 GB, where they keep only 6 and 5 of 12 cores busy. What they wait for was not measured. Nothing was run at 20 GB.
- **A large store is still written twice.** By the rules for joining, tables of 16 MiB stay as they are up to about 128 GB a node. Larger tables need larger entries in the log, or tables that replicas fetch beside it.
- **On 30 nodes** the time is the tail: a slow node holds the leases of its units' ranges, so repeating its units elsewhere would not help.
