# An undecided import is a run of its own

**Problem.** Among live rows, an import went into the write buffer in batches of 128 KiB, and its abort wrote an erasure for each row. Both then took part in every merge.
In a profile of the main job, imports, flushes and compactions were 17% of the nodes' CPU, and the seconds with most merging had the worst p99. A get also could not cache a row while a hidden one lay above it.

## Where the run lies

[We had left this unbuilt](engine-cost.md#what-did-not-pay), since a table would have to go beneath buffered writes, and be ordered against a copy of the same rows. But the order of two runs matters only for entries with one key and timestamp,
and an import's position is its own.

| Option | Verdict |
|---|---|
| A young run for each table, as `Ingest` makes | Each needs a flush first, and is merged within seconds |
| One young run that merges step over | An erasure of a moved row would sink beneath the row |
| A key space of its own | Every row is written again at the commit |
| **Beneath the lowest level, if no entry of the span has the table's timestamp** | Built. Every later write outranks it, and merges already keep the erasures that a lower run may need |

A table that fails that test is one that was sent or applied again, and goes into the buffer. So does one that finds all eight runs taken.
The rows keep their tags, so no guard against an aborted row depends on where they lie. A copy of a range has them among its other rows, and each replica clears whichever form it has.

- **The drop waits for the fence.** Reads lose the rows at once, but the manifest keeps them until the buffer with the fence is flushed. Forcing that flush would have made one for each range.
- **The first reader to know of the commit releases the run,** and takes its keys out of the row cache. A collection does so too, and a compaction for a follower. A mark on each cached row was the other way: it goes stale when an imported deletion is collected and its import forgotten.
- **A released run is never urgent.** It joins whichever merge next reaches the lowest level. Counted as a tier, a large one would have kept the young runs waiting.

## What it gains

The main job at machine size and 230,000 requests/s, without restores. These are alternating runs on a machine of 32 cores that ran nothing else, each profiled at 99 Hz, so none is a headline. No request failed, and no answer was wrong.

| | Before | With separate runs alone |
|---|---|---|
| **Row operations per core-second** | 38,028; 41,066; 41,040 | **44,527; 44,375; 46,726** |
| Compactions, core-seconds | 45.7; 44.4; 39.4 | 26.0; 24.6; 18.9 |
| Flushes | 12.8; 11.4; 11.6 | 6.4; 6.3; 6.0 |
| Imports' own work | 22.5; 20.4; 20.3 | 11.8; 12.4; 11.4 |
| p99 of reads and transactions in the calm seconds, ms | 13.1, 67; 9.1, 36; 9.4, 39 | 8.9, 34; 8.8, 34; 8.5, 33 |
| The abort, s | 4.3; 4.0; 4.0 | 1.5; 1.4; 1.4 |
| Cores' wait for the host, s | 38; 4; 8 | 3; 4; 1 |

The medians differ by 8.5%, where we had estimated 3 to 5. With no traffic, three nodes on five shared cores took 3 M rows of 128 bytes among as many live ones. These are single runs, whose CPU includes the seconds after.

| Seconds; core-seconds | Before | After |
|---|---|---|
| Import and hold | 12.4; 41 | 5.1; 15 |
| Abort | 2.6; 25 | 0.45; 3.6 |
| Tables of 240 MB before the import, 22 s after its abort | 533 MB | 240 MB |
| Import and commit | 23.5; 65 | 5.3; 16 |

**Costs.** Each table is a side file of the log, whose frame waits for two more syncs. A commit empties the row cache between the import's first key and its last. Until its run is merged, a scan there reads one more block.
Blocks under 64 KiB and purges still go through the buffer.

## An even pace

In the runs above, merges' busiest second fell from 2.8 or 2.9 cores to between 1.6 and 2.0, with no pacing added. In the two runs before with little wait for the host, 3 and 6 seconds, apart from the faults and the three after each, had a reads' p99 of 12 ms or more. Now at most one has.
The nodes still swing between 5 and 10 cores. The peaks are the faults and the purge, whose deletions are clients' transactions.

"Give merges a quarter of a core while they keep up" has a merge beside writes sleep three times as long as it works, and less as it falls behind. It was reverted, since it had not been run at machine size, and by estimate the runs that linger cost reads 0.5% of the CPU.
At a fifth of the size, merges' busiest 200 ms took 0.57 and 0.72 cores with it, and 0.78 without. We had taken a merge to use a whole core. But its breaks of 50 µs often last a millisecond, so at machine size it takes about 0.4.
[Later trials](features-cost.md#an-even-pace-and-a-higher-rate) at 300,000 and 320,000 requests/s showed no gain.

## What else the engine costs, and what did not pay

Of about 395 core-seconds, gets that miss the row cache now take 32, compactions 25, timelines 18, inserts 12, imports 12 and flushes 6. A miss takes about 13 µs in a run at a fifth of the size: 4 in the system call, of which the copy is 1.2,
5 in filters and indexes, and 2 to check, search and decompress the block.

| Tried, at a fifth of the size on a shared machine | Result |
|---|---|
| Probes that take all runs' filters and indexes a cache miss at a time, in turns ("Take a batch's lookups through the tables' indexes together", reverted) | With the variants changing every 200 ms, gets had 4,865 samples as they are; 4,709 with no prefetching at all; 4,770 with probes in each get; 4,519 with probes for each packet; and 4,924 with both. The noise is 3%, so the best is 0.4% of the nodes' CPU |
| `O_NOATIME` on tables, in the same commit | The 0.4% in `touch_atime` moved to the next function that reads the same lines |

**Wrong guess.** We took the 5 µs for a chain of misses that could overlap. They hardly do. We suspect the walks of two levels of page tables, or cold code, but this machine has no counters to tell.

**What stands in the way.** Even a cache without bound would miss about 21% of the gets, by estimate, where this one misses 28: the hot set moves every 30 s, and each node must read it for itself.
A cheaper miss needs a mapping, which [cannot refuse to wait](engine-cost.md#what-did-not-pay), or values that can be read alone. Each would gain 2 to 3% at most.

## An edit of the tree checks what its plan read

**Problem.** Ingests and compactions read tables to decide what to do, so they plan with no lock, and edit later. [Bug 4001](../bugs/4001-ingest-cuts-out-merged-rows.md)
was an ingest that a compaction overtook. The only guard went the other way: each edit had to name its span in a list (`spare`), which the compaction under way consulted.

| Option | Verdict |
|---|---|
| Never choose the lowest level if a separate run has an entry in the span | Five lines, and it passed 1,756,000 steps of the tester's model. It replaces one argument about what can move by another |
| Have compactions add to the list, and ingests consult it | Every new kind of edit must remember to do both |
| Plan again if the tree's generation has changed | Any edit anywhere would overtake, and a store has many ingests at once |
| Plan under the lock | One slow read would hold up every flush |
| **Compare the slices that the plan read with the present ones** | Chosen. Tables never change, so the same table over the same keys is the same entries. It reads nothing from the disk, and asks nothing of other edits, so the list is gone |

| Change | Its plan relies on | If that differs |
|---|---|---|
| `Ingest` | The target and the runs above it, in the table's span | It looks again. After three tries it takes a new top run, which replaces nothing |
| `IngestSeparate` | All runs in the span, and a free separate run | It looks again. After three tries the rows go through the buffer |
| A compaction's job | Its inputs and, if it sifts, the runs above | It leaves those keys as they are. In a run that has an owner it leaves all, since a part with no entry would stay for good |
| A flush | Its buffers are the oldest | The process stops. There is one flusher |
| `Replace`, `Drop`, gathering released runs | Nothing: they decide inside the edit | |

Beneath those, `putAsPlanned` stops the process if it would remove a slice that the plan never saw.

What comes after a plan and needs no check: a write to the buffer is later than the table that is being placed, and outranks it wherever that goes. A table that arrives
beneath a merge or a flush is later than the erasures that those drop, since an ingest never goes beneath an entry of the same name.

**What went wrong on the way.**

- Neighbouring jobs of one compaction shared a span in which the upper runs have no key. By comparison each would take the other for an overtaker, so `divide` now makes their spans disjoint.
- The first concurrent model test, with five writers, sparse keys and up to 30 ms around each edit, passed 40 of 40 seeds on the broken engine. Its writers seldom came back to
  a run's keys between its release and its merge. It now aims there, has a goroutine that only merges, and draws mostly short delays with a few long ones. It then failed 18 of 40.
