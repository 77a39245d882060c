# Bug 31: after `recover`, an import committed in part, or its range hung or stayed reserved

Found by review.

| The survivor had | Seen as | Now |
|---|---|---|
| A promise | Reads and backups of the keys hung for ever | It is told the outcome |
| Staged rows, or a restore's reservation, of a job that had ended | `span_busy` for ever; no merge | It drops them. If the import committed, its job turns `failed` with `outcome_unknown` |
| Nothing of an import that had committed | Nothing: the job said `succeeded` | The same report |
| Too few rows of a held import | The commit reported 40 rows, and 20 existed | The commit counts the rows first, and aborts |
| The cluster's own tables from before a commit | `import abort` ran for ever beside visible rows | The table learns the commit from the ranges, and the job succeeds at the first timestamp |

**Cause.** Only a running job told a range an outcome, and it took the status table and all ranges to have one history.

**Fix.** Rule I8. A new step, `INQUIRE`, asks a range how far an import has come. Commits, the undoing of inherited jobs, and a mender in each node use it.
Past that one reading (below), the mender reads nothing unless a held range has an undecided import or was recovered. All but the count waits for cluster version 4, which a recovery brings (bug 139).

A range that had the rows but not the promise drops them. Since the commit timestamp it may have served reads and writes of those keys, and the rule
for existing keys was never applied.

**Cost.** Each commit scans its staged rows once, and asks each range twice more. On one node and four shared cores, the commit of 3 M held rows
took 250 to 315 ms in three runs, against 43 to 50 ms with `6de72b7`. Staging them took about 3 s. A job that changed owner and fails before it has begun to ingest waits for all ranges.

A range whose disks were put back while other nodes went on counts as recovered too: see [bug 38](038-audits-after-lost-history.md).
If no node remembers that, as moments after a copy, the status table is still a witness. So after each start the mender reads it once, and holds the imports that
committed since ten minutes before its store's stop against the ranges that it serves.

**Tests.** `recovered_test.go` in `internal/jobs/restore`; `missingRow` and `lostDecision` in `TestProtocol`; `TestImportThatARangeMissedIsToldThoughNobodyRemembersItsDisks`.
