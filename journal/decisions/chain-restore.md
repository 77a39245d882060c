# Restoring a chain that has seen an aborted import

## The problem

An abort removes an import's rows physically. It writes no deletions, so an incremental backup has nothing
to record. But a backup taken during the import holds those rows, and must: if the import commits, no later
link will see them, since their timestamps are old. A restore that replays every link brings them back.

This is not hypothetical. It is CockroachDB's advisory 88042, and we reproduce it on demand: see the last row
of the table below.

## What other systems do

This is from the project's survey of their documentation and issue trackers; we ran none of them.

- **CockroachDB** backed a table up again from scratch ("re-introduced" it) if it had been offline at the last
  link's end. That was inferred from the table's state, and cases were missed. Re-introduction cannot help a
  restore to a time during the import, so a filter by import start time was added. In 2023 it made rollbacks
  ordinary versioned deletes and removed re-introduction. Its restores have run out of memory on manifests,
  and slowed down once links outnumbered the files allowed in one unit of work.
- **TiDB** lets physical imports bypass its log backup, and asks for a new full backup afterwards.
- **FoundationDB** combines range files with a mutation log, and reports the window that can be restored. It
  once reported one that spanned missing logs.
- **restic** and **LTX** are not databases, but showed how to order writes and how a link names its parent.

## What Waybill does

It keeps physical clearing, and has two guards that share no state.

1. **Introduction.** The command that clears rows stamps the span in the range's replicated state. An export
   that sees the stamp copies the span whole, and says so. A restore uses nothing older for those keys. Nothing
   is inferred from jobs, so a second import before the next link hides nothing.
2. **The ledger.** Rows carry their import's ID, and each manifest carries each import's commit timestamp. A
   row counts only from then on, and an unknown ID is damage.

`TestOldLinksNeverReplayAnAbortedImportsRows` makes a chain on a real cluster, then republishes it with guards
taken out and restores each copy into another cluster:

| Chain | T in the link taken during the import | T in later links |
|---|---|---|
| Both guards | exact | exact |
| Introductions removed | exact | exact |
| Ledger says "committed" | aborted rows | exact |
| Both removed | aborted rows | aborted rows |

So the ledger alone would do, and introduction alone would not. Introduction stays because new spans need it
anyway, and because it covers a wrong ledger. Its price is a second copy of the span's live rows after each
abort. Keeping undecided rows apart would avoid that, and has not been built.

The design first had the ledger read as of the link's end. That loses a commit: the commit timestamp is a vote
taken before the ledger is written, so it can lie below `end` while its record lies above. The ledger is read at
the present, after all exports, which have waited for that outcome.

## The format

| Option | Verdict |
|---|---|
| Every span's entry in the manifest | 170 links of 60,000 spans are 10 million entries, all loaded to plan anything |
| A side file of entries, and an index in each object | Streams, but has two index formats and costs every small span a round trip of its own |
| One tree of hashed references, from the manifest down to 64 KiB blocks | Chosen |

With one kind of reference, a point read, a restore, planning and `verify` are the same walk, and no byte is used
before its hash is checked. A span of up to eight blocks has no index of its own. A reference names its object and
codec, so striping, compaction and encryption need no new structure.

[Chain length](chain-length.md) has what planning and merging cost.

Links are numbered within a chain, not across the URL. One sequence would have been simpler, but a full backup that
takes hours would lose every race with hourly incrementals.

A missing last manifest leaves a valid chain, so each link also gets a head marker in another directory. One mutable
marker was rejected: two racing writers could move it backwards.

## The merge

Each unit of keys is one streaming merge over all its links, with 32 MiB of read-ahead shared among them. There are no
partial merges, which is where others have dropped a deletion. `BenchmarkMerge` reads 500,000 rows from memory, with
increments that together equal the full backup:

| Links | Time | Requests |
|---|---|---|
| 1 | 0.14 s | 51 |
| 2 | 0.25 s | 102 |
| 18 | 0.42 s | 170 |
| 170 | 0.60 s | 1,065 |

So the merge does grow with the chain: 2.4 times from 2 links to 170, for the same bytes. On three real nodes it hides
behind ingestion. A million rows restored in 2.10, 1.84 and 1.90 s from one link, and in 2.07, 1.95 and 3.47 s from 170
links whose increments outweigh the full; dry runs took about 0.2 s and 0.8 s. The machine was shared, at a load average
of about 25. Faster ingestion did expose it: see [chain length](chain-length.md).

## Scope

A narrower span on an incremental could have shrunk the chain. A typo would then silently stop protecting data, so the
scope only grows. For the same reason, a restore with no span asks for the chain's present scope, and is refused at a time
when the chain held less.

## A bug that was nearly written

"Latest" was first the highest timestamp. The command line clamps a far-future date to that same value, so
`--as-of 9999-01-01T00:00:00Z` would have restored the latest state instead of failing. It is now a value that no
timestamp can take, and the command-line test asks for that date.

## Checking the checks

The property test runs random histories on the real storage engine and compares every covered time with plain maps. It
passed 3,000 histories. We then planted five bugs, one at a time: undecided imports count as committed; a key that
continues on the next page forgets that it is an introduction; an empty page ends the export; a block's bounds stop at its
first key; an introduction discards older links for all keys. The property test caught four. It missed the empty page,
which the test that ends a page at every position beside tombstones caught.
