# Upgrades, tried with the released programs

Each release was built from its commit, and run as real processes beside `10741fac`, on one shared machine. Answers were compared with the clients' own record. The data was small, at tens of thousands of rows. The scripts are not in the repository.

## A node at a time, from `72cf4eef`

Nodes were restarted by the changelog's steps, ten seconds apart. Beside that ran contended transactions, reads, imports, lease moves, splits and merges, a backup every 5 s, and two feeds: one of the old program, and one of the new Go client.
Two imports were held throughout. Afterwards one was committed, and the other aborted.

| | Three nodes, at first all with `--join FIRST` | Five nodes, with TLS |
|---|---|---|
| Committed transactions, each read and write checked | 20,011 | 26,547 |
| Those of a program built on the old Go client | 7,543, and no call failed | Not run |
| Versions that each feed gave, once and in order | 88,661 | 92,291 |
| Rows restored into an empty cluster | 33,328 | 32,508 |
| Lost, doubled or wrong | 0 | 0 |

The aborted import's rows showed nowhere. Each chain had one window across the upgrade, passed `verify`, and restored six random times rightly. Asked for `latest`, the old program refused the chain, and did not answer from its older links.

## Stores and chains of every release

`e96c8f4`, `6de72b7` and `72cf4eef` each wrote three stores and two chains, with eight links in all, from transactions and from committed, aborted and held imports. All nodes were stopped or, in a second run, killed. The new program then started on those stores.

In all six runs, every row was right in the stores at nine times, and in restores of ten times, the last from a link of the new program. A repeat under an own ID gave its first outcome, the held imports could be decided, and `verify` and `range check` passed.

## What follows the manual of `72cf4eef`

| Tried on the new program or module | Outcome |
|---|---|
| Its 76 commands and groups, with their flags | All exist |
| 74 commands and HTTP calls, on both programs | The same exit codes, error codes and HTTP statuses. JSON only gains fields |
| Its end-to-end tests, which paste its README, tutorial, runbook and auditing page | 22 of 24 pass. The changelog names both causes: `recover apply` needs a choice, and the old library cannot read links of format 4. Left out were three of older upgrades, and one that listens on all interfaces |
| Its TypeScript client's tests | All 49 pass |
| Its Go examples and patterns | They compile and pass |

The changelog at `10741fac` does not name these differences:

- A plain `resolved` line of `changes` and `backup changes` ends with a cursor.
- `--csv`, which is for people, has new columns, some between old ones. `keep` has moved in a schedule's, and `history` has `author` without TLS too.
- By `apidiff`, Go's `DB` can no longer be compared by value. Generated client interfaces have more methods, and `api.Node` has lost `OldDisksInUpgrade`, which the manual never named.

## Later releases

[The check of the promises](promises-checked.md#verdicts) has the rolling upgrade from `7f87533c`, and the stores and chains of all five releases.
