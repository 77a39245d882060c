# Imports: sort everything first, then ingest by parts

**Problem.** Input is unsorted and larger than memory, and a bad line must change nothing.
The aims are 1 M rows/s on 12 cores, and 500 M rows on machines with 20 GB of free disk each.

## Where to sort

| Option | For | Against |
|---|---|---|
| Ingest each sorted buffer as it fills | No scratch space | Every buffer overlaps every range; duplicates cannot be ordered; ranges take rows before the input is known to parse |
| Sort in the client | No upload before the sort | Every language's client needs a sorter; URLs pass through the client |
| Sort on one node, then ingest (until `957f042`) | The span is known and tight; parse errors come first | One node's disk and merge bound an import, and its loss means starting over |
| Push each row to the owner of its keys | One sort | The cuts must be known first, and gzip cannot be sampled. A lost owner means reading every file again |
| **Each node sorts its files; any node pulls one part of the keys from all** | Keeps the gains of sorting first. A lost node costs its files | Rows are sorted twice, and every part asks every node |

The third and the last were built. On three nodes that share eight cores, where spreading can gain nothing, the last
takes 1.1–1.2 s for 1 M rows once memory is warm.

- **A part is sorted again, not merged.** A merge would hold a reader for every run of every node. A sort of 24 MiB
  holds only that, and spills if one key repeats a million times.
- **Every part reads a frame or two of every run,** which is quadratic. Frames are 32 KiB, and nodes merge until a job
  has about 1,024 runs, so a part wastes about as much as it needs, however large the import.
- **The checkpoint does not say who sorted what.** A new owner asks the nodes. A file that was sorted twice is in two
  piles, so a part names the files that it wants from each. The counts of all parts must add up to the rows read.
- **Samples are the frames' first keys.** I had rejected sampling the runs, because with random input each yields the same
  few quantiles. Giving each run's first frame a random length cures that, and the sampler of arriving keys went.
- **Streams stay on one node.** Spreading them would make the loss of any node lose the input.

Six node processes on one busy machine imported 20 M rows from 30 files, 4 M of them duplicates, under `--on-duplicate last`. The job's
node was killed with an eighth ingested. The import ended after 13 s with the 16 M rows, and 16,000 that were compared had their last values.

With 180 imports at once on 120 nodes, some took over 7 s to start. Every checkpoint locked the roster, so they now lock only
their own record. That they were the cause is a guess; it was not measured again at that size.

## The line of a key that conflicts late

A held import has no input at hand: it may be a day old, and its node gone.

| Option | Against |
|---|---|
| Keep the sorted input until the decision | A day of scratch space, lost with a node |
| Read the files again | Local files and streams are gone |
| **Store the place with the row, under `fail` only** | 3 to 5 bytes a row, for good |

The place travels in the block's field for the import, which the request names anyway. My first version put it there too
early, and a dormant row then no longer counted as one. A store test caught it.

## Measurements of the first version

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

- **A blob that was replaced while it was read gave rows of both versions.** Its size came from one listing, and each piece
  from whatever had the name. Found by reading. The end of a file now counts only if its version is unchanged.
- **An empty CSV file imported nothing, and a row of totals became a row,** both without a word. Found among 138 rewritten
  samples. The other differences were changes of content, which is stored as it is written.

Lines that end in a bare carriage return are refused with the cause, not read.

## Past imports

The list of past imports grew in three places, and a fourth problem hid in it: a range forgot an aborted import's fence once its history had passed, so
a paused owner's late begin reserved the span again with no job left to cancel.

| Where | Was | Is |
|---|---|---|
| Each commit | Scanned the whole ledger for a rival | Locks one row, which lists only those that are committing |
| Each manifest | Had the whole ledger | Has the entries written since its parent read the ledger. Link 0 and bases have all, so a chain still knows every import that it has rows of, and B7 is unchanged |
| Each range | Kept every import that had committed over its keys | Keeps those of its history, and up to 64 more |
| A forgotten fence | Nothing | One time for all forgotten imports, against which a begin is checked (I5) |

A range needs an import's commit timestamp for as long as one of its rows lives. We weighed three ways to drop it:

| Option | Verdict |
|---|---|
| Take a mark that the range does not know for a committed one | No rewrite, but the row would report the wrong timestamp, and any slip in clearing would show an aborted row |
| Rewrite the rows as plain versions at the commit timestamp | Loses which import wrote them, and that timestamp may be another import's position |
| Write the commit timestamp into each row, in place, during collection | Chosen. An unknown mark stays hidden |

That writes each imported row once more, so it happens only in ranges that know more than 64 imports. A restore of 40 TB followed by a few imports is never rewritten.

The begin's time and the fence's both come from the ledger's row, so I5 needs no clock. A new import that is refused only because it was slow reads the ledger again and goes on.

The ledger itself, and a full backup's manifest, still have one entry of some tens of bytes for each import ever run. `backup imports` lists from those.
