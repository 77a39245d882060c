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

## Thirteen fixes, tried by someone else

Each variant is one that the bug's own tests do not play. Each ran once, on real processes unless it says otherwise. **None lost data or gave a wrong answer,** but for the known rest of 2304.

| Bug | Variant | Result |
|---|---|---|
| [2103](../bugs/2103-whole-recovery-of-an-older-store.md) | `recover apply`, with `--whole` and with `--keep-partial`, on one store of each of the last three releases' fixtures | The older two were refused, with `--allow-repeats` named. The last release's took the plan. None was then started |
| [2109](../bugs/2109-chains-and-standbys-of-c0f6c2cb.md) | `restore`, `backup export`, `history` and `serve` of two chains across a promotion, and `standby start` of one | Refused. Where earlier times are covered, `serve` starts, and warns that reads must name a time. `never_standby=false` is invalid, and `true` restored a sound chain |
| [2112](../bugs/2112-one-name-for-several-nodes.md) | A hosts file that lists the node's own address first and twice, and a second name for it in `--join`. `init` there alone, and after a stop of all and the loss of that disk | No cluster of one, and no second cluster. After the loss the others waited for `node abandon`, as `status` said, and then had the row |
| [2114](../bugs/2114-jump-while-no-node-runs.md) | Simulated: three nodes crash twice, their clocks jump by 25 hours and then 400 days, and they start 20 s apart | The row and its history were there 65 minutes later, and went once the ages were confirmed |
| [2116](../bugs/2116-console-misreported.md) | Bounds with markup, trailing spaces, a tab, a joiner and the blank of Braille, in `range list` and the HTML of the ranges' page | All are told apart, but U+2800 was not escaped, and looked like a space. It now is |
| [2117](../bugs/2117-half-an-aws-key.md) | At a mock, beside a whole profile: `AWS_ACCESS_KEY` or `AWS_SECRET_KEY` alone, an empty secret, and half a key with `AWS_PROFILE`. Also half a key in the profile | Refused with the cause, and nothing was sent. A session token alone is ignored, and the profile signs |
| [2125](../bugs/2125-jump-aborts-held-import.md) | Simulated: three nodes that have run for an hour hold an import through two jumps of 30 days, with a restart of one after each | It stayed hidden, and then committed |
| [2300](../bugs/2300-standby-of-a-copy-fenced-nobody.md) | A copy that is kept up one way, so that the primary's answers reach it too. And a second server on the original's directory | The copy's standby was refused a switch and a takeover, also with the primary paused. The other took over only then, and its fence held |
| [2301](../bugs/2301-paused-primary-wrote-past-its-fence.md) | A put, a delete, an import and a purge queue up at that paused primary | All four got `read_only`, and no row changed |
| [2302](../bugs/2302-first-nodes-could-not-look.md) | Simulated: only one node reaches the storage. It is the third, fourth or fifth of five, or the fourth or seventh of seven | Each takeover was refused |
| [2303](../bugs/2303-join-after-a-cut-made-a-majority.md) | Simulated: two nodes join after the cut, and one of them restarts | Four survivors of six still needed `--lost-are-off` |
| [2304](../bugs/2304-abort-lost-on-the-way-back.md) | During the upgrade, one import ends by `job cancel`, and one by the last release's `import abort`. The old disks and program are put back | Both commits were refused. Without a backup both succeeded, as that page says |
| [2305](../bugs/2305-release-in-an-outage-leaves-no-note.md) | A release while the blob server is paused, and one while it serves an empty directory | The first ended with `outcome_unknown`, and the second was refused. Afterwards the primary was heard, and no takeover was allowed |

Only read: 2103's other two ways of dating, 2109's late keys, 2114's old disks, 2116's other six cases, 2117's four smaller misreadings, 2125's sole copy, and 2303's decommission and revocation. `recover run` calls the same check as 2303's, and was not tried.

`waybill demo` ran to its end: 7 restores and 567,242 rows checked, no violation, and no failed request.

`.ci/kubernetes` passed at its first run by someone other than its author, in 5 minutes 35 s with its builds, on four cores of a loaded machine.
Its plays took 262 s: the install, a rolling update, a bad update and its rollback, an eviction, a lost volume, scaling up, down and up, and scaling by hand.
