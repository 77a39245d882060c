# Taking plain work out of the nodes

## The problem

The main job does about 43,000 row operations per core-second, and [no part of its cost is large](headline-cost.md). Whole runs differ by 4%, which hides any small gain. So these changes were each timed alone.
**Those that were kept save about 1% of the nodes' CPU. The targets of 60,000 and 100,000 are still missed.**

## How it was measured

- **Alone.** `BenchmarkFindAll` is in `ranges/store`. `BenchmarkWriteSteps` is in `storage/mvcc`, and ran with `-shipments 1500000`. On a shared machine, the builds ran at once on one core, so that they met the same noise.
- **In the main job.** `perf` sampled the nodes' stacks. A function's samples are counted for each 100 of code that did not change: evaluating commits, receiving peers' messages, and visits to replicas. That code is 15% of all.
  Two runs then agree within 4% of a function's own cost, except for compactions.
- **By a switch.** Each call drew the old way or the new at random, under a function name of its own.

## What was kept

These are from an idle 32-core AMD EPYC machine. The main job ran at machine size and 230,000 requests/s, twice with each build in turn. Each benchmark ran three times, at once.

| | Alone, ns: before | After | In the main job: before | After | Of the nodes' CPU |
|---|---|---|---|---|---|
| Finding a key's range | 168 to 169 | 82 to 84 | 10.2; 10.4 | 6.7; 6.5 | −0.6% |
| Inserting a post in the write buffer | 2,150 to 2,230 | 1,880 to 1,940 | 22.3; 22.5 | 20.6; 20.1 | −0.3% |
| Flushing a post | 1,100 to 1,120 | 1,060 to 1,070 | 17.9; 17.5 | 16.7; 16.3 | −0.2% |

So profiled, the whole job did 41,950 and 43,547 per core-second before, and 43,753 and 43,209 after. **That is within the noise.** The later build also had the switches for the scouts below.

**A key's range.** The binary search took eleven steps for 1,500 ranges. Along its edges it knew of no common prefix, so each search compared whole keys at first. A step now chooses among sixteen bounds, by what follows their own prefix.

**The write buffer.** The parts were timed on a shared Intel machine, where a post's inserts took 3.6 µs.

| Each change added to those above it | µs |
|---|---|
| Prefetches in place of loads, a split that copies children with no locked instruction, and no scan for the end of a tie | 3.19 to 3.27 |
| An inner node keeps the links of its trie, so a tie takes a walk down that and no scan of all keys | 3.03 to 3.09 |
| That walk with arithmetic in place of its branch | 3.07 to 3.11. Dropped |

The links add 145 bytes to an inner node, of which there is one for some 2,500 entries. A flush gains from prefetching the next leaf and its entries.

## What was dropped

**Scouts.** A batch's gets that miss the row cache went through all runs' filters and indexes together, ahead of the reads, and only prefetched. A scan's first seek did the same for its runs.
The second form is the commit "Send scouts ahead of reads that miss the row cache", which also has the benchmark.

| | 14 gets, of which 4 miss | A timeline |
|---|---|---|
| A pass for each pointer, alone with the core's caches emptied, on the shared machine | 42 and 44 µs, for 45 and 47 | 30 and 29 µs, for 33 and 32 |
| The same in a third of the main job, there | 69.3 for 68.3 | 17.6 for 18.2 |
| Two passes, by a switch, there | 32.4 for 31.8 | 8.5 for 8.4 |
| Two passes, by a switch, at machine size | 41.6 for 41.2; 41.5 for 41.4 | 12.2 for 13.0; 12.1 for 12.6 |

A get's waits did shrink, but going its way twice cost as much. The timelines' gain is 0.2% of the nodes' CPU, which did not seem worth a second way to prefetch.

| Also tried | Result |
|---|---|
| Prefetching the rows of locking reads and commits | 38.1 for 37.5, by a switch on the shared machine |
| Spelling out a block's keys in pieces of 32 bytes, with no call | A merge took 2.09 to 2.12 µs for a post, against 2.05 to 2.11 |

## Where compactions go

One overloaded node with 1.5 M shipments logged each merge. In one round of 20 flushes, merges of young runs wrote 905 MiB in 8.6 s of CPU. One merge into the lowest level then wrote 1,340 MiB in 11.4 s.
Merging each flush only once would by estimate save 2% of the nodes' CPU, and give half of that back in reads of more runs. [A trial](headline-cost.md#compactions) had found the same.

## Wrong guesses

- **A benchmark with emptied caches is no proof.** It promised 7% of a batch of gets, and a node gained nothing. The changes that were kept gained about two thirds of what theirs promised, or for flushes more.
- We looked for huge pages and for blocks to copy whole, and both were there already. The build has no profile to renew: [that was dropped](datapath-cost.md#what-was-tried).
