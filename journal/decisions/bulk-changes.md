# Bulk changes

**Problem.** A partner's file both updates and cancels rows. It was too large for a transaction, and an import could not delete. Importing and then deleting
overwrote 364 of 747 live postings. A purge was a client's loop at 100,000 rows a second, and a large revert could stop half way.

**Decision.** Every bulk change is an import of ordinary versions. So the rules that keep an aborted import out of reads and restores cover them all, and the backups' code did not change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to delete a span | A deletion for each row | A range tombstone would reach every cursor, both caches, validation, exports and the feed's interface |
| Tagged and deleted already meant dormant | A new flag on the deletion | A new flag on dormant rows would change the meaning of rows and log entries that are stored already |
| That flag in exports | Left out, since no export holds a dormant row | With it, clients of the last release could not parse a feed's pages, for no gain |
| Who finds a purge's rows | Each range's holder, a page at a time | Scanning them to the job's node and back sends each key twice, through one node |
| A row written during a purge | Its deletion becomes dormant, by the check that `--on-existing skip` uses | Refusing writes makes expiry useless on live data |
| Counting a page that is sent twice | It counts the deletions that it finds as well as those that it adds | Counting only new ones loses rows from the total, which the commit checks against the ranges (I8) |
| Keys inserted into a replaced span | Writes are refused | A promise holds back only keys that have the import's rows (I2), so a later insert would survive |
| When `--unchanged-since` is checked | At ingestion, and then only for keys that change | One check at the commit would read every row again, and tell a held import late |
| A deletion in a stream of rows | A value size that no value can have | A node of the last release ignores a new field, and would store a live, empty row |
| New options at such a node | The client first makes a call that it lacks | It would ignore them, and overwrite what they were to protect |
| A deletion in the sort | The spare top bit of the row's order | A new layout of runs could not be exchanged with nodes of the last release |
| A large revert | The client streams the differences into an import | Replacing the span would rewrite its unchanged rows, and refuse writes |

Scans skip long stretches of deleted rows. An import's deletions join those only for a reader who knows its commit, and from that time on.
The engine's own search knows no outcomes, so the first scan after a purge walks the deletions once.

## The speed of a purge

The aim was to purge rows as fast as they are imported. The first version took 31 s for 30 M rows whose import took 19 s. The guess that keys alone are cheap was wrong:
each replica took them through its write buffer, while an import into empty space goes as files.

These are for 8 M rows of 15 bytes, on three nodes that shared four cores of a busy machine. Each version ran twice, in turn.

| | Seconds | The nodes' CPU seconds |
|---|---|---|
| Importing the rows | 4.5 to 7.6 | 8.4 to 11.5 |
| Purging, in pages of 128 KiB | 9.1, 11.6 | 22.5, 25.5 |
| Counting spared rows without reading the others | 7.8, 9.7 | 21.9, 22.2 |
| And pages of up to 4 MiB, as files | 3.0, 2.3 | 8.1, 8.1 |

The 30 M rows then took 8.4 s, against 14.6 s for their import. The largest node had 581 MB of memory afterwards, and 847 MB after the import.
On 12 idle cores, one run of `bench purge --rows 30000000` took 3.7 s against 10.3, and the largest node peaked at 1,946 MiB against 1,980.

A large page holds up its range's writes, and empties its keys from the cache. So it is used only while the job's node has no clients, and the range has had no write since the purge began.

## The speed of a partner's file

The aims were twice the speed of PostgreSQL's `MERGE` beside traffic, and a p99 that rises by a quarter at most. **No pace that was tried meets both.**

On four busy cores, 2 M lines took 3.4 s with no traffic and 23.5 s beside one writer. The cause is `import_rate`, which holds whether a node has one client or is full. It also
charged the count before the commit (I8) as much as clearing the rows, which by arithmetic was a quarter of the time. A count now pays an eighth of that.

These are single runs of `bench merge --rows 2000000 --duration 4s --import-rates 1MiB,2MiB,4MiB,64MiB`, on an idle 32-core AMD EPYC with three nodes on 12 cores. The lines lie among the rows of all the ledger's
shipments, which has 50,000 requests/s. Alone, its p99 was 3.5 to 3.9 ms for reads and 16 to 17.5 for transactions. PostgreSQL 18 with two standbys and no traffic took 20.7 s for `COPY` and `MERGE`.

| Rows among live ones go as | `import_rate` | Seconds: sort + ingest + commit | Times `MERGE` | Reads' p99 | Transactions' p99 | Core-seconds, with the traffic's |
|---|---|---|---|---|---|---|
| **Batches of 128 KiB** | **1 MiB** | 12.8: 2.8 + 8.2 + 1.7 | 1.6 | 1.39× | 1.13× | 48 |
| | 2 MiB | 7.4: 1.6 + 4.1 + 1.5 | 2.8 | 1.52× | 1.17× | 37 |
| | 4 MiB | 5.4: 1.0 + 2.4 + 1.8 | 3.8 | 1.76× | 1.35× | 33 |
| | 64 MiB | 5.1: 0.7 + 2.0 + 2.2 | 4.0 | 1.63× | 1.71× | 36 |
| Tables of 1 MiB | 1 MiB | 11.9: 2.8 + 7.3 + 1.7 | 1.7 | 1.37× | 1.13× | 34 |
| | 2 MiB | 6.9: 1.6 + 3.7 + 1.4 | 3.0 | 1.51× | 1.48× | 31 |
| | 4 MiB | 4.7: 1.0 + 2.0 + 1.5 | 4.4 | 1.84× | 1.30× | 23 |
| | 64 MiB | 3.6: 0.7 + 0.8 + 1.9 | 5.8 | 1.63× | 1.67× | 22 |
| Tables of 384 KiB | 2 MiB | 6.9: 1.6 + 3.9 + 1.3 | 3.0 | 1.52× | 1.81× | 30 |

For the tables, the engine skipped its flush unless a write buffer had an entry at the table's own timestamp. I expected the write buffers to be what disturbs, and they are not: tables save 7 to 14 core-seconds, but reads
fare no better. Transactions fare worse in some seconds, perhaps because the log waits for each table's sync. So batches stay.

### What requests wait for

Execution traces and profiles showed four things. The figures in this table are from single runs of 1 M lines, with three nodes on two cores of a busy machine, so they are rough.

| Found | Change | By itself |
|---|---|---|
| The count before the commit read every older version, and listed the keys | It reads only what is as new as the import | 0.2 core-seconds against 1.2 |
| The thread that serves requests waited while a block went into the write buffer | A block goes in eight slices | Those waits came to 0.4 s against 1.0, but on a calmer machine |
| Six partitions on each node fetched and sorted at once | Two do, beside traffic | Not measured |
| Adding rows to a sort, counting and reconciling took no breaks | They do, beside traffic | Not measured |

A run with a switch for each change, and one for more threads, says nothing: its host was overloaded, and the p99 with no import ran from 8 to 63 ms.

With all four, these are single runs of `bench merge --rows 5000000 --duration 5s --import-rates 1536KiB,2MiB`, on the same kind of idle machine as before. The two systems were loaded at the same time,
and timed one after the other. PostgreSQL took 74.0 s. Alone, the p99 was 4.1 ms for reads and 17.7 for transactions.

| `import_rate` | Seconds | Times `MERGE` | Reads' p99 | Transactions' p99 |
|---|---|---|---|---|
| 1.5 MiB | 20.7 | 3.6 | 1.35× | 1.10× |
| 2 MiB | 16.2 | 4.6 | 1.60× | 1.26× |

I expected PostgreSQL to take 52 s, in proportion to the lines, and so did not run the default. By arithmetic from those two runs that takes 30 s, which is 2.5 times as fast as `MERGE`. So it stays.

These runs show no gain in the reads' p99. That is about 5 ms during the ingest, 7 to 10 during the sort, and 9 or 22 in the last second, in which all ranges promise at once. In the overloaded run's trace,
the sorting node's longest spells without a break were copies into fresh memory: messages of 4 MiB, and buffers that grow. Each change in the number of threads stops the node until such a copy ends, and there were
two a second. Reusing that memory is the next thing to try.

## Outages

One simulated test takes each kind of change through a power cut of all nodes, disks with no free byte, and both. It found nothing in 240 seeds. Nor did a single trial in which a feed
stopped at each of 29 cursors within an import, a replacement and a purge of up to 260,000 rows, with splits and a power cut before it resumed.

## Schedules

A schedule starts ordinary purges. A filter at read time would give a feed no event, and a transaction no conflict. All schedules are one row, which the whole cluster reads once in five seconds.
Their ages go by the time that has lasted (T4), and a recovery suspends them, as it does the expiry of backups.
