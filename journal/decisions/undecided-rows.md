# Undecided rows: in place in the ranges, and out of the links

**Problem.** Imports land among live rows. The first version refused writes to an import's span, exported
undecided rows with their marks, and after an abort introduced the whole span again. The aim: no refusal, and
a chain that grows by at most 1.2 times the import's bytes whichever way it ends.

## What the chain takes

Both sides were built. Commit `d91752a` is the first version. Three nodes held 5 M rows of 128 bytes, whose full
backup is 367 MB. An import of 500,000 more, one after every tenth key, was held, backed up, decided, and backed
up again. Its rows take 38.2 MB in a link. Times are medians of three alternating runs, on a 32-core machine with
a load average of 60 to 90 from other work, so they are rough. The bytes varied by less than 0.01%.

| | Rows in the links, span introduced again | **Rows in the link that holds their commit** |
|---|---|---|
| Chain growth, aborted | 405 MB, 10.6 times the import | **0** |
| Chain growth, committed | 38.2 MB, 1.0 times | 38.2 MB, 1.0 times |
| Ingest | 1.5 s | 2.7 s |
| Backup while it is held | 1.3 s | 0.2 s |
| Abort, and the next backup | 3.1 s + 1.8 s | 1.1 s + 0.2 s |
| Commit, and the next backup | 0.1 s + 0.1 s | 0.1 s + 1.7 s |

The second was chosen. Its costs are that an import's bytes reach the chain all at once, and that this one link's
time filter must reach back to the import's beginning. The slower ingest and faster abort come from the changes
described below, not from this choice.

Introduction stays as a further guard where it is cheap: for each cleared page whose live rows have at most half
the bytes that were cleared. Exported rows keep their marks, so the ledger still guards a restore too. One test
leaves each of the three guards by itself.

## Where the rows wait

| Option | For | Against |
|---|---|---|
| A key space of their own, copied at the commit | Reads never meet them | Every row is written twice, or reads merge two spaces until it is |
| In place; readers order versions by commit timestamp | No row ever moves | Every read of a once-imported span must look below the newest version. `fail` and exact counts need a pass anyway |
| **In place; the commit moves the rows that were written over** | Reads stay as they were. The work follows the keys that changed | Two passes at the commit |

Only the last was built. The first pass runs with nothing held, and the second looks only at what changed since.
Both find changes with the export's time filter. A skipped row is stored all the same, as dormant, since its key
may be deleted before the commit.

**One position for all rows.** At first each block was stored at a fresh timestamp. A prepared part can commit at
any timestamp above its vote, so it could land on the same key and timestamp and overwrite the row. Waiting for a
moment without parts would starve on a busy range. Now the range sets one timestamp aside when the import begins,
and waits only for the parts that it had then. If one of those commits at that very timestamp, the import takes
another. A block that is sent twice now overwrites itself, which removed the code for duplicate rows.

**Three traps, found by reasoning. Each has a test.**

- Another import's commit timestamp can lie below this one's beginning although the range learns of it later. So
  ranges record when they learnt of a commit, and changes count from then.
- Collection can remove the deletion that should wake a dormant row, and the row with it. It now spares hidden rows,
  and a pass reads every key if history has been collected since the last.
- A transaction that waits for a promised row may hold a part for which the promise waits elsewhere. So an attempt
  across ranges gives way instead of waiting.

**A restore still reserves its target.** Its result must equal the backup, so a write there could only fail the
restore or spoil it. Refusing the write is the smaller harm.

## Keeping out of the traffic's way

A file can be ingested only after the range's earlier writes are flushed, and flushes are paced by up to half a
second. The range's later writes wait behind it. So among live rows, ingests and clears go as batches of 128 KiB.
With that alone, the ledger mix at 30,000 requests/s had a p99 of 17.5 ms for reads and 124 ms for transactions
during imports, against 2.1 and 6.4 ms without, in one run on a quiet machine. Up to 64 MiB of batches could be
in the shared log at once, so a node now keeps only four in flight. That change was made by reasoning,
and was not enough: see [what an ingest costs](ingest-cost.md).

An abort among live rows took twice as long as the import, because all three replicas searched each page again.
The command now names the rows, unless they lie in long runs. The nodes' CPU for the abort above fell from 15 to
5.4 core-seconds.

## Checks at size

- The ledger workload, with 500,000 shipments in 1,500 ranges at 8,000 requests/s for a minute, wrote among both of
  its imports. None of 480,000 requests was refused, and seven restores matched.
- `go test ./test/e2e -run AbortAcross -abort-ranges 10000 -v` aborted an import in 1.9 s that had taken 6.4 s to
  ingest. Twenty moments restored exactly, and so did the written key at each of 1,395 concurrent writes.

**Still open.** A range remembers every import that committed in it, about 100 bytes each. Ranges with an undecided
import do not merge. A read of a dormant row's key waits for the outcome, although that cannot change its answer.
