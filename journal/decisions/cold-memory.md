# What a restore waited for

## The problem

[Sheets](sheets.md) left a chain of 170 links at 35 MB a core-second and twice its full backup's time. [The manual](../../docs/reference/performance.md#restores) has today's figures.
Unless a line says *idle*, the machine was overloaded, and only large differences mean anything. Idle runs restore 16 M rows on 12 cores, from storage that takes 30 ms.

A log of each unit showed the time: of 8.4 s for 5 M rows, the first 1.6 went to planning, 16 requests at a time. A profile showed the CPU: a tenth was the spool's two copies through the kernel.

**My wrong guess** was that the spool's tenth would simply go. Without it, hashing the blocks took four times as long. The spool had left each block in the cache, and these processors
do not fetch ahead for SHA-256. Nor do they for the three strides of Go's CRC-32C, which an earlier trial had put down to the speed of memory.

## What each change gained

| Change | Gain alone |
|---|---|
| The planner has 256 small requests open | Cutting the chain into units: 1.0 s became 0.25. With all that follows, idle: 6.7 s became 4.7 |
| Fetch the next KiB while one is hashed | Blocks in memory: 0.5 GB/s became 1.5. A merge on one core: 1,570 ns a row became 1,400 |
| The same for the checksum of a log's side file | 1.7 GB/s became 12. With 4 KiB it was 5. In a profile of a full backup's restore, 0.86 core-seconds of 6.5 became 0.11. Idle, that restore's total did not change |
| Fetch ahead the memory that a sheet's keys are spelled into | 1,440 ns a row became 1,360 |
| Read ahead into up to an eighth of the heap, and spool only the rest | Idle, twice each: 37.3 and 37.2 core-seconds became 35.8 and 34.7, for 0.15 GB more on the three nodes |
| Blocks of 16 MiB are used again | Not measured alone |

## What did not pay

| Tried | Result |
|---|---|
| Eight merges a node in place of four, and four times the bytes in flight | Idle, twice each: the chain took 4.2 and 4.4 s against 4.8 and 4.5, and the full backup 2.9 and 3.1 against 3.3. The nodes held 0.9 GB more. Twelve merges gained nothing. Not kept |
| Reading a sheet's heads by words, without branches | Nothing, on the chain or the full backup. It is the commit "Read a sheet's heads by words", and was reverted |
| Padding a row ourselves, for one call of SHA-256 | 190 ns became 150, which is under 2% of a restore. It reads the hash's inner state, in the check by which a restore proves itself. Not kept |

## A large store

A store joins four neighbouring tables that fit into one, and its own tables grow to 128 MiB. So from 128 GiB on it wrote a restore's tables of 16 MiB again.

| Option | Verdict |
|---|---|
| Leave tables of 16 MiB alone | Not built. A terabyte would be 65,000 open files, and 13 MB in each manifest |
| **Tables of 64 MiB, once a store's share of the plan is 32 GiB** | Chosen. No store joins those |

No restore here was that large. With the size forced, restores of 5 M rows were exact, also with heaps of 1 GiB. What it costs is not settled: on the busy machine it took the same CPU as 16 MiB,
and idle it took 27 to 28 core-seconds against 16, in a run of only nine units. Rows that compress more than fourfold, or a restore beside traffic, still make smaller tables.

## The limit

These are core-seconds from one idle profile of each, with eight merges a node, for 1,362 MB in one copy.

| Work | The chain | Its full backup |
|---|---|---|
| SHA-256 of the blocks | 2.1 | 1.0 |
| SHA-256 of the rows, for the fingerprint | 3.8 | 0 |
| Decompressing and compressing | 2.3 | 0.8 |
| The kernel's sockets and files | 3.6 | 4.0 and more |
| Reading heads, and ordering versions | 6 and more | 1.8 |
| All else: copies between buffers, tables' heads and filters, HTTP, the scheduler. None is over 5% | 14 | 9 |
| **In all** | **31.6** | **16.6** |

The aims are 22.7 and 11.4. The first four lines are libraries' and the kernel's, and would allow 115 and 235 MB a core-second. So the aims need half of all the rest to go, and that is dozens of small things.
The largest kind is the copies of a table on its way through the log.

The chain's time is now its CPU: 35 core-seconds on 12 cores, after 1 s of planning and first requests. The full backup keeps five cores busy, and more in flight hardly helps it, so it probably waits for the one disk, at 1.6 GB/s.
The fixed second counts for less at 20 GB, which was not run.

## The copies were not the cost

A profile with the kernel's frames, on busy cores, put a third of both restores in touching memory for the first time: the heap's growth to about 1 GB on each node, and the page cache for the tables.
Each copy of the tables within warm memory was under 1%. So the guess above, that those copies are the largest kind, was wrong. The heap grows only once, so a far larger restore should cost less for each byte.

These are MB for each core-second, three times in turn on idle cores, from `bench heavychain --rows 15000000 --links 7 --churn 0.1`. They were checked by their fingerprints, and not row by row.

| Change | The full backup | That light chain |
|---|---|---|
| `901ef8be` | 92, 88, 91 | 75, 66, 70 |
| The command is encoded around its table, and blocks of 8 MiB are used again. They were not timed apart. Kept, since it also takes a copy of each table off the range's loop | 100, 91, 95 | 67, 66, 68 |
| With that, side files past the page cache, as in [the earlier trial](sheets.md#what-each-change-gained). Not kept | 102, 86, 99 | 73, 64, 65 |

So the full backup gained about 4%, and the chain nothing. On the busy machine the direct writes had saved a sixth of the chain's CPU, and fetches in pieces of 512 KiB nothing. Raft still clones each table when it is proposed.

**The aims of 120, 60 and 1.2 times are missed, and 20 GB has still not been run.** Building 170 links of 2.9 GB took over 100 s on 32 cores, so that chain would take a quarter of an hour or more.
