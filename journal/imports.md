# Imports: sort everything first, on one node

**Problem.** Input is unsorted and larger than memory, and a bad line must change nothing.
The aim is 1 M rows/s on 12 cores.

## Where to sort

| Option | For | Against |
|---|---|---|
| Ingest each sorted buffer as it fills | No scratch space | Every buffer overlaps every range; duplicates cannot be ordered; ranges take rows before the input is known to parse |
| Sort in the client | No upload before the sort | Every language's client needs a sorter; URLs pass through the client |
| **Sort on one node, then ingest** | The span is known and tight; parse errors come first | One node's disk and merge bound an import |
| Partition the input over nodes | Scales with the cluster | Needs a shuffle and its recovery |

Only the chosen one was built. The last is the next step for imports of hundreds of millions of rows.
Sorting 2 M rows of 128 bytes, with their generation, spill and merge, ran at 1.6 M rows/s.

Split points come from keys sampled as the input arrives. Sampling each sorted run was rejected: with
random input, every run yields the same few quantiles.

## Measurements

All ran on a 32-core virtual machine with a load average of 25 to 30 from other work, so they are rough.

| Parser, M rows/s | One goroutine | Chunks in parallel |
|---|---|---|
| CSV | 2.4 | 5.6 |
| CSV with a key template | 1.6 | 4.3 |

A CSV chunk ends at a line end with an even number of quotes before it. A stray quote spoils that only
after the first malformed record, which is the one reported. With this, 5 M rows on three nodes went from
8.8 s to 5.7 s, in single runs.

| Block, and bytes in flight | 5 M rows, two runs | Peak memory of the sorting node |
|---|---|---|
| 1 MiB, 32 MiB | 11.5 s, 7.7 s | 1.2 GB |
| 2 MiB, 64 MiB | 5.6 s, 6.0 s | 1.6 GB |
| **4 MiB, 64 MiB** | 5.3 s, 6.5 s | 1.6–1.9 GB |

That is 0.8 to 0.9 M rows/s, short of the aim. In a profile of all three nodes, taken before the parser
changed, writing the ranges' files took 27% of the CPU and sorting runs 13%. Copying memory, wherever it
happened, took 24%. A block is copied several times between the writer and the log.

So the holder now compresses a block before it proposes it. Rows that fill an empty span also skip the cache of
newest versions, and a run's writer touches 16 records ahead. With all else that changed since `d91752a`, the
nodes' CPU for 5 M rows fell from 48–52 to 36–39 core-seconds, in three runs each on a loaded machine.

One merge then took 2.7 core-seconds by itself, and fed only the few ranges that 64 MiB of neighbouring keys reach.
So runs now note where reading can start, and four lanes each merge and ingest a quarter of the keys. The machine
was too busy to show what that gains.

## Ending the wait for a commit

A promise cannot be withdrawn, so a commit that cannot reach one range would hold up reads of all others.
The commit first waits until every range answers, then notes in the ledger that it has begun, and gives
the promises 15 s before the job aborts. A successor that finds the note skips the first wait.

## Bugs found by tests

- **A resumed commit waited for itself.** The check that all ranges answer used `Observe`, which is a
  read, and reads wait for a promised import. The first pass over changed keys now serves as that check. Found by stopping the coordinator
  after each step.
- **Scratch files could damage each other.** `vfs.File.Write` may change the bytes it is given, and the
  s2 compressor gave it a header that all its writers share. A buffer now sits between them. Found by
  the race detector.
- **`key, value` files kept a space before every value,** with no warning. Found by rewriting samples as
  people save them. The header now says whether the space is part of the delimiter.

Lines that end in a bare carriage return are refused with the cause, not read.
