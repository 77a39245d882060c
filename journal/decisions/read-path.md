# What a get and a timeline cost a node

**Problem.** With data of three times the caches, they cost 3 to 6 times their floors. Figures are from a shared machine, unless they say otherwise.

## Where the time goes

This is one profile of three nodes with 400,000 shipments and caches of 13 MiB, at 30,000 requests and 70 lease moves a second, with no bulk work. A request took 40 µs in all.
The floors are estimates from this machine's primitives: 0.3 µs for a load from memory, 1.6 for a read from the page cache, 1 to decompress 4 KiB, and 27% of gets missing the row cache.

| | Share of the nodes' CPU | µs each | Floor |
|---|---|---|---|
| Plain gets, from the frame to the answer | 10.6% | 4.8 | 1.8 |
| Timelines, in the holder | 2.8% | 27 | 6 |

| Within all gets and scans, those of transactions too | Share |
|---|---|
| Reading blocks from the page cache | 2.0% |
| A get's way to its tables: the buffer, the runs' bounds, first touches of filters and indexes | 1.4% |
| Decompressing | 1.1% |
| The row cache, with its prefetch and fills | 1.2% |
| Searching indexes | 0.6% |
| Checksums, and finding a key in its block | 0.6% |
| Looking up an import's outcome | 0.5% |
| Picking and noting the read's timestamp | 0.3% |

So no part is large, and reaching both floors would save a tenth of the nodes' CPU. The largest has been [tried as a mapping](engine-cost.md#what-did-not-pay), and with [smaller blocks](tiers.md#gets-and-timelines-nearly-no-gain).

## Decompressing less

| Option | Verdict |
|---|---|
| Compress each value alone | Not built. It changes the format, and suits only the benchmark's values, whose matches lie within each. Real rows mostly repeat each other |
| Stop at the wanted value, and leave blocks of short matches to the library | Long matches gained 0.6 µs, and JSON lost 0.7 |
| The same for all blocks, moving short pieces as 32 bytes with no call | Built as `595882bd`, and taken out. It needs a decoder of our own, and gains a whole get only 2% |

That commit's `BenchmarkOneValue` gives these µs for a block of 7,000 bytes, in four runs.

| Values | The library | As far as the value |
|---|---|---|
| JSON | 2.7 to 3.0 | 1.8 to 2.3 |
| Short matches | 5.9 to 6.2 | 3.9 to 4.4 |
| Long matches | 1.9 to 2.5 | 1.1 to 1.3 |

**In a whole read, no gain shows.** These are three alternating runs of `BenchmarkLedger`, with a million shipments and 400,000 posts, on an idle machine. Each figure covers only 0.2 s, and they differ by more than the gain.

| µs of CPU | Before | After |
|---|---|---|
| A get that misses the row cache | 7.0; 5.2; 6.2 | 5.0; 6.2; 6.5 |
| A timeline | 12.5; 11.9; 14.2 | 12.9; 15.6; 14.5 |

Taking 300 turns each in one process, the lower quartiles were 4.29 and 4.21 µs for a get, and 11.75 and 11.70 for a timeline. We had expected a tenth of a get.
So reads cost what they did. Not tried is to take the misses of one batch through filters and indexes in lockstep, which by this profile could save 1% of the nodes' CPU at most.
