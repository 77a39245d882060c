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

A large page holds up its range's writes, and empties its keys from the cache. So it is used only while the job's node has no clients, and the range has had no write since the purge began.

## The speed of a partner's file

The aim was twice the speed of PostgreSQL's `MERGE`, beside traffic. These are single runs on the same four cores, of 2 M lines over 2 M live rows, a fifth of them cancellations.

| | Seconds |
|---|---|
| PostgreSQL 15 with two standbys, one synchronous: `COPY` to a temporary table and `MERGE`, with no traffic | 14.3 |
| The import, with no traffic | 3.4 |
| The import beside one writer, whose p99 was 8 ms | 23.5 |

So the aim is missed beside traffic, where the default `import_rate` sets the pace.

## Schedules

A schedule starts ordinary purges. A filter at read time would give a feed no event, and a transaction no conflict. All schedules are one row, which the whole cluster reads once in five seconds.
Their ages go by the time that has lasted (T4), and a recovery suspends them, as it does the expiry of backups.
