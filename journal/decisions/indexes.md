# Indexes

**Status:** built. The rules are N1 to N6 of the architecture.

## The problem

The manual's recipe had programs write their own index rows. In a trial it went wrong at the first import: a shipment was listed at two depots.
A backfill beside under 100 writes a second left 291 of 100,291 entries stale, or failed three times of three with `--unchanged-since`.

An index must never disagree with its rows: at any time, through imports and aborts, on a standby, and after a restore.

## Options

| Option | For | Against |
|---|---|---|
| Exact entries: each write deletes the old entry | A lookup reads only entries | Every blind write must read its old row. `--on-existing` and purges decide for each row at the vote (I4, I11), while its entry lies in another range. That reopens P6 and P7 |
| Entries beside their rows, in each range | A write stays in one range | A lookup asks every range of the prefix: 60,000 at the customer's size |
| Entries made from the change feed | Writes pay nothing | It lags, so a transaction cannot rely on it |
| **A superset of entries, each checked against its row** | Deletes, purges and skipped rows need nothing. No write reads the old row | A lookup reads each row, which it returns anyway. Stale entries need a sweeper. Every put of an indexed row crosses ranges |

Only the last was built. It has one invariant:

> From the time at which an index is *whole*, each live row that has the fields has a live entry.

## Where the code left the paper design

The design was written first, and a second reader amended it in 16 places. The commit "Define indexes, their keys and their steps" still has that text. Building it made seven parts smaller.

| On paper | Built | Why |
|---|---|---|
| Gossip spreads the definitions | A holder's refusal carries the definition, and the node remembers it | The refusal was needed anyway. It costs each node one more try for each index after a start |
| The backfill is an import of a held snapshot | Blind puts in ordinary transactions, from any snapshots after the marks | A row without an entry has not changed since the marks. So no history is held, and a checkpoint is one key |
| An import sorts its entries with its rows | Each writer sorts lots of 16 MiB, and stages them under the import's ID | Imports, reverts and restores all pass through that writer, so none of them changed. The lots overlap, and the ranges merge them. Imports of files [no longer do so](#an-imports-entries) |
| Nodes encrypt the place to go on from | A page is empty only at the end, so that place is the entry of a row that the caller has got | No key to manage. A caller that may read few of the rows can run out of time, though |
| A sweeper follows the prefix's feed | Lookups report what they meet. Each node also looks at 256 of its entries every 5 s, and goes on while an eighth are stale | It needs no cursor and no history, and also finds what skipped rows and purges leave |
| Backups hold entries, in a new format | They hold definitions. A restore of all keys fills the indexes after its commit | The rows come back at full speed, and no restore can bring an aborted import's entry |
| A standby mirrors entries | Its backfill never ends: it follows the versions that the standby shows. Lookups read the latest entries, and the rows as of their time | With no sweeping, the latest entries are a superset for every earlier time. Neither the standby nor its promotion waits for them |

An index that must be filled again gets a new ID, so each ID has one period in which it is whole. An entry begins with its index's prefix, and ends with only the rest of its row's key.
So a span of entries says by itself whose rows it tells of, and the check of a caller's prefixes needs no definition.

## The attacks, and what answers them

| The history | The answer |
|---|---|
| Every start deleted all rows under the entries' tag, and that range never split | Entries lie above the first release's keys, behind a pinned split |
| A sweeper with an old list deletes a new index's entries | It reads the table after it has seen them, and a record is stored before any entry |
| A node looks up in an index that has been dropped, or a transaction commits on such a lookup | The entries' ranges decide (N2). The end waits for their parts, and marks go above it |
| A recovery takes a row back to a value whose entry was swept, or loses a drop | A record from before the last recovery serves no lookup, and every node has started anew |
| A marked range merges with one that has an older part or import | Each step goes by keys, and waits wherever it comes |
| A caller finds none because the row is outside its prefixes, and puts a second | A transaction's lookup needs the whole prefix |
| A repeat under an own ID has a field that a new index refuses | The node sends it without that index. The holder looks for the outcome before it asks for entries |
| A recovery's revert puts back a row that is too long | It passes the marks |
| An import meets a mark after it has staged rows | It begins in all its ranges before it stages any, and learns its indexes then. A later mark waits for it |
| Two copies of a commit differ in their entries, and the first is queued as one of a single range | The second takes that place away |

## What was found in building it

- **A row that went back showed for up to 2 s while lookups missed it.** The second reader had foreseen that, and the first build left it to the nodes' periodic look. A test with disks that were put back showed the wrong answer, so such a range now holds its rows back (N5).
- **`Update` failed instead of running again** if its lookup was refused the snapshot, as after a stop of all nodes. The model had not met that: its transactions seldom outlive the run.
- Lookups of the past reported entries that had been swept already, which made three sweeps for each write.
- Deriving an entry took 2.1 µs for a value of 256 bytes, half of it in the standard library's check of JSON. Values of up to 10 KB now have gjson's.

The model found no wrong answer in the first build.

## An import's entries

The first import into an empty index took [three times as long](../measurements/features-timed.md#indexes) as one without. In its profile, 13.6 of the nodes' 31 core-seconds were merges.
Each partition of rows staged its own entries, which lie all over the index. So one range got 33 tables that overlap, each replica merged them again and again, and the engine slowed all ingestion meanwhile.
The second import was cheaper only because entries among live ones go through the write buffer.

| Option | Verdict |
|---|---|
| Send the first import's lots through the buffer too | Not built. It would cost what the second did, which was still over twice the CPU |
| Split the index's range first | Not built. Runs belong to the store, so there would be as many |
| Derive the entries while the input is sorted | Not built. The indexes are known only once the import has begun, and local files are read on one node |
| **Keep each partition's entries on its node, and ingest them after the rows, in partitions of their own** | Chosen. It uses the rows' run sets, splits and checkpoint. The tables do not overlap, so nothing is merged |

A span of rows now counts as done before its entries are staged. So the job stages none until the nodes' run sets cover all its rows, and has any gap derived again. Without that check, `TestEntriesThatALostNodeKeptAreDerivedAgain` misses up to 29% of the rows.
Reverts and restores of a span still stage lots.

These are the nodes' core-seconds, on four cores of a busy machine, where the times say little.

| | No index | First import | Second |
|---|---|---|---|
| 2 M rows, before; two or three runs | 14.5–16.1 | 34.0–43.1 | 34.2–35.7 |
| With this change alone; one run | 15.9 | 17.4 | 21.7 |
| `bench indeximport`, 1 M rows, before | 8.5, 7.2, 8.2 | 10.1, 10.6, 10.7 | 12.8, 12.8, 11.9 |
| In turn with that, and also with [one pass over each value](parquet.md#fields) | 7.3, 6.6, 8.3 | 6.6, 6.6, 7.2 | 8.3, 8.2, 9.4 |

The column without an index is the cluster's first import, which is dearer than its second: that took 4.9 to 6.2 at 1 M rows. In those three runs the first import with an index took 0.9 to 1.2 times as long as the first without.

## Shared indexes

A tenant's entries lie among others', in the order of their values. [Where its pages ended](../bugs/4030-pages-told-of-others-entries.md) told it how many of those its bounds held, and so their values.

Only the last option was built, and none was timed.

| Option | For | Against |
|---|---|---|
| Refuse such lookups | Nothing can leak | It breaks programs that follow the manual, and a cluster has only 128 indexes to give its tenants |
| Seal `next`, and end pages by time | Each page is short | The number of pages still counts others' entries |
| End a page only when it is full | The answer follows from the caller's own rows | A tenant with few rows among millions runs out of time, where short pages had kept it going |
| Scan the caller's own rows in place of entries | Not even the time depends on others | Each lookup of a large tenant is a scan of all its rows |
| **End a page only when it is full, and do both by turns** | The same answer either way, at about twice the cost of the cheaper | The time still depends on others' entries |

The time that a lookup takes grows with the others' entries that it passes, up to that of the scan. A tenant with too many rows to scan within a call's time, and far more of others' between two of its matches, runs out of time. The manual tells of the first, and advises an index of the tenant's own prefix.

## Keys without an index

`bench index` timed its puts beside an index after those without, on twice the rows, and so showed nothing. `bench indexbeside --rows 100000 --duration 5s` makes and drops an index of another prefix, and times six rounds of each kind in turns.

| The nodes' µs for a put: median and range | First run | Second | Third |
|---|---|---|---|
| No index | 94 (84–137) | 108 (96–140) | 110 (100–115) |
| Beside one | 94 (90–114) | 106 (95–113) | 106 (97–111) |

So no cost shows, to within some 5%, on four cores of a busy machine. A trial that shared those cores with two other measurements had 87 (60–99) and 101 (86–162).
In the code, such a put is compared with the prefix of each index that its node has written to, and of each that its range is marked for. The runs had next to none of either.

## Figures

**These are of the first build, and rough:** three nodes and the load shared two cores of a busy machine. Each is the median of three runs, with their range.

`bench index --rows 300000 --duration 3s` offers 10,000 puts a second. In its runs, 3 to 5% of the machine's time was stolen.

| | Without an index | With one | Target |
|---|---|---|---|
| Lookup of 20 rows, median, ms | | 1.7 (1.6–1.8) | 3 |
| The nodes' CPU for a put, µs | 98 (94–105) | 246 (242–253) | As much as a transaction that moves a key by hand: 412 (412–449) |
| Import of 300,000 rows among as many, s | 2.9 (2.7–3.7) | 3.9 (3.8–4.7) | Twice as long |
| The nodes' CPU for that import, s | 1.6 (1.6–2.6) | 3.6 (3.3–4.2) | |
| Filling an index of 600,000 rows, s | | 4.3 (3.9–4.3) | |

For keys without an index, one tree was built with and without the checks in the holder and the node. The two ran `bench handover --rows 50000 --rates 10000 --duration 5s` in turn, three times, on two shared cores.

| Row operations per core-second | Without the checks | With them |
|---|---|---|
| Reads only | 40,600 (38,600–42,000) | 41,700 (32,800–43,900) |
| With posts | 19,700 (19,100–21,600) | 19,200 (19,000–20,300) |
| With hand-overs | 16,700 (16,000–17,100) | 16,000 (15,800–16,200) |

The ranges overlap, and those runs could not show a cost under about 5%. So three nodes were profiled for 28 s under the ledger mix, beside an index on another prefix. The checks had 0.06 s of 24.7 s.

## What stands in the way

- **One node fills an index.** At the rate measured on two cores, ten billion rows take 20 hours, and a restore's job waits for that. The work divides by keys, as a restore's units do.
- **An import under an index takes every range of that index through each of its steps,** and two such imports commit one at a time. That hurts many small imports under an index of thousands of ranges.
- **A hot key under an index has a part in another range with each commit.** That was not measured.
- **A standby keeps all stale entries** until its promotion.
- **If all disks of a range of rows go back to before the index's mark,** that range cannot know that it must hold its rows back. The index is replaced within seconds, and may miss those rows until then.
  A loss that no node finds out leaves an index as it leaves any transaction, in part. `index check` finds that.
- A dry run of an import does not try its rows against the indexes.
