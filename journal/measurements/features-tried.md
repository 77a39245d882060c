# Indexes, Parquet, sinks and locks, tried together

Someone who wrote none of them used these by the manual, with the real command on `waybill dev` clusters that shared two cores. The runs took minutes, so they can show a bug, and not that there is none.

## Under faults

A throwaway script ran all of this at once on three nodes and 2,000 rows, for two minutes and then for four. 78 times it killed a node, or paused one for up to 4 s.

- Puts, deletes and transactions, half of them by the last release's command.
- Imports of CSV, JSON Lines and Parquet that replace, skip, delete, or replace a span. Most were held, and two in five aborted.
- Purges, reverts, and restores of a span in place and under a new prefix. Splits, merges and lease moves.
- Three indexes, dropped and created again. Backups and compactions, and a standby that took over by a switch at the end.
- Exports of states and changes in all three ways, read by DuckDB. A webhook sink that was killed every few seconds, and whose receiver failed one post in ten.

Each lookup, on both clusters, had to equal a scan of the same time that the script filtered and sorted. Exports had to equal the scan or the feed, and a backup's fingerprint the cluster's.
The sink's versions had to make the last state. None could hold an entry or an aborted row. **All of that held.** The script was not tested with planted bugs.

## Without faults

| Tried | Result |
|---|---|
| Restores of 300,000 to 590,000 rows: all keys, and into an indexed prefix | Equal fingerprints, and no entry missing |
| `--lock` on MinIO with a standby, a switch and an expiry. Then every version that could go was deleted, and all names hidden | With `stored_at`, `verify` passed, and an export and a restore were exact |
| Certificates with prefixes, and read-only ones | Lookups, exports and sinks kept within them |
| Nodes of the last release, a mixed cluster, and an unfinished upgrade | What needs the upgrade was refused |
| Exports that were interrupted, killed or cancelled | As the manual says |
| DuckDB's odd types, values that are not UTF-8 or too long, empty spans, and used destinations | As the manual says |

## What broke

All are fixed.

| Bug | What happened |
|---|---|
| [2600](../bugs/2600-export-of-a-dotted-column.md) | An export gave null for a CSV column with a dot in its name. A wrong answer |
| 2601 | The manual exported a state with `--fields` and its changes without, so its query gave null fields for each changed row |
| 2602 | `index create --prefix ''` was refused, though its help offered that for all keys. It now has `--all-keys` |
| 2603 | A decimal of under ten digits made the Parquet library log a warning on standard error |
| 2604 | Before an upgrade was finished, the messages were "unknown service", with the code `internal`, and "id needs protocol version 7" |

## Left as it is

- An unknown index makes `scan --index` and `index check` exit 3, and `index drop` exit 1.
- A dry run does not find a row that is too long for an index. The import then fails, and changes nothing.

## Not tried

Kafka, Amazon's S3, the other clients' lookups, lookups in transactions, `recover`, faults during a locked backup, and Parquet from a URL in a mixed cluster.
