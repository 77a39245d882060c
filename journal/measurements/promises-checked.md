# The promises, checked afresh

Tests grow beside the code, and so can share its blind spots. So a model that wrote none of the product's code took the promises from the brief and the manual, and judged them from outside, with every node its own process.
This check aims at permits, hedged reads, separate runs, backup format 5 and indexes. [Earlier checks](promises-checked-earlier.md) have their own runs and findings.

**No run lost an acknowledged write or gave a wrong answer.** One sound request was [called invalid](../bugs/2560-late-end-called-invalid.md), which is fixed. The machine was too busy to judge any promise of time.

## How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits and against real time. Six nodes in three zones, with TLS and wall clocks 200 ms apart, are killed, paused, cut off and put back, beside lease moves, imports, backups, restores and feeds. The recorder calls only public interfaces, and is not part of the project |
| Suite | [The fault suite](../../test/README.md#faults-on-real-processes) |
| Seeds | [The simulator](../../test/sim/README.md), on 2,050 new seeds, of which 1,000 have short pauses |

"Held" means in [those runs](#every-run). It says nothing of situations that they do not reach.

## Verdicts

P1 to P12 are [the guarantees](../../docs/reference/guarantees.md). A star marks what is new or changed since the last check.

| | Promise | Verdict | By, and what was left out |
|---|---|---|---|
| P1 | A write survives crashes, of a minority or of all nodes | Held | Record, suite, seeds. Not a loss of power |
| P2* | Transactions are serializable, and no row or add is lost or repeated, while leases are ousted and handed off | Held | Record, suite, seeds |
| P2 | Only `Update` reads early, and nothing leaves it too soon | Held | Record |
| P2 | `Update` neither deadlocks nor starves | **Broken** in time, by a [known issue](../../docs/reference/known-issues.md) | Every call ended. The slowest, on several hot keys, waited 14 s in a healthy cluster |
| P3* | No write lands beneath a read, an ousted holder's too, and the past never changes | Held | Record, suite, seeds |
| P4 | A commit applies once, its outcome can be learned, and a failed call has applied nothing; own IDs; scans; feeds and cursors | Held | Record, suite, seeds |
| P5* | Reads are fresh, and none goes back behind another client's, whether a follower or a holder answers | Held | Record, in Go, Python, HTTP with `waybill-any-time`, and the stream; also while both settings go off and on. One machine's monotonic clocks have one rate |
| P6* | An import is whole or absent, and an aborted one is in no read, feed, copy or restore, though it lay in a separate run | Held | Record, suite, seeds |
| P7* | Restores and queries of a backup are exact at every covered time, also where sheets are copied | Held | Record: at commits and just below, at links' ends, inside joined links, and from full backups taken amid imports |
| P7 | A chain is never continued over lost history | Held | Suite, by `disks-back` |
| P8 | A partition, a damaged chain, or an interrupted job or scan gives no partial answer | Held | Record, suite |
| P9 | An empty, damaged or old disk costs no write | Held | Record, suite, seeds, and the search with `-search-permits` |
| P10 | The old rate returns after faults, and memory is bounded | Held | Suite, with three minutes in place of 5 s |
| P11 | A standby shows only its primary's states, and is promoted exactly | Held | Record, by `--drill` |
| P12* | A lookup equals a filtered scan, is fresh, and keeps a field unique | Held | Record, in Go, beside imports, aborts, purges, reverts, replacements, a drop and a restore of all keys. Not on a standby |
| Recovery | Health returns, and jobs end | Held, but for [one seed](#what-failed) with two bad replicas of a range, and one void record | Record, suite, seeds |
| Upgrades* | From 7f87533c a node at a time, back, forward again and `upgrade finish` lose nothing | Held | Two records, with faults between the steps. The second has the old command, and ended before the finish |
| Clients | Exit codes and errors; HTTP, gRPC and the stream; counts; authors | **Broken** by bug 2560, now fixed | Record |

### Not judged

- **Time:** failovers within 3 s, or in 0.1 s with permits; the 5 s of P9; every size and speed.
- **New:** Java's and TypeScript's hedges; Parquet, sinks and locked buckets; callers' rates and priorities; `lease_zones`; five replicas with old disks; direct reads; the Helm chart; weekly merges.
- **Judged by the last check, and not again:** the refusals by stamps, the members' lease, and a standby's switch and fence.
- **As before:** `recover`; a loss of power; overload; exports among millions of tombstones; seven days of held history; Amazon's S3; the runbook; roles, encryption and revocation; purge schedules; placement; events and the console; earlier releases' stores and chains.

The project's own tests cover most of these. The simulator's seeds never copy a sheet.

## What the recorder gained

| | |
|---|---|
| Short faults | The holder of a hot key or an import, or two nodes, pause or are cut off for 20 to 300 ms, again and again. Cuts go one way or both. Some come with lease moves or a kill |
| Order of reads | No read of the present shows an older state than one that had returned before it began. One key of a commit counts for all |
| Sheets | Only a restore under the backup's own keys copies them. So a second cluster gets one after the other, amid its own kills, pauses, splits and merges, and is scanned each time |
| Tighter rules | An early sum's snapshot lies below each add that is used. A queue excuses a failure only within 60 ms of the deadline. A revert of over 4 MiB is never read early. **Still loose:** a flipped bit excuses its node's early failures even without a new life |

It caught all 80 corruptions of one record. It also failed a build whose holders serve without permits, with nine violations in 40 s.

## Every run

All shared a 32-core virtual machine whose load average was 80 to 350, and whose host stole 3 to 4% where that was noted. So waits were only measured. No record was repeated.
"Small" is a build with write buffers of 1 MiB and tables from 4 KiB on, with 5 s of history. The counts are from the nodes' metrics, and include the second cluster of a run with sheets.

| Record | Commit | Calls | Hedges answered | Backings revoked | Separate tables; drops | Sheets copied | Result |
|---|---|---|---|---|---|---|---|
| 7922, short faults | 6212067a | 73,524 | 35,797 | 1,534 | 51; 26 | | Passed |
| 7923, small | 6212067a | 143,464 | 19,995 | 858 | 1,123; 425 | | **Failed** by bug 2560 |
| 7924, upgrade, clocks alike | 6212067a | 228,988 | 26,339 | 2,218 | 142; 73 | | **Failed** by a mistake of the recorder |
| 7925, sheets | 6212067a | 134,063 | 40,508 | 1,915 | 132; 66 | 13,113 | Passed |
| 7926, small, sheets | d54cda43 | | | | | | **Void** |
| 7929, small, sheets, settings off and on | ce7559fe | 149,095 | 23,412 | 2,338 | 1,498; 586 | 840 | Passed |
| 7930, long faults | ce7559fe | 192,331 | 35,458 | 1,279 | 74; 35 | | **Failed** by a mistake of the recorder |
| 7931, upgrade, clocks alike | 17cf6974 | 128,145 | | | | | Passed |
| 7932, short faults, sheets | 597b12e9 | 96,919 | 17,085 | 2,111 | 102; 48 | 11,247 | Passed. This is the last commit that was checked |
| 7933, five replicas set and unset | 597b12e9 | 111,652 | 24,363 | 4,330 | 181; 123 | | Passed |

| Other runs | Commit | Result |
|---|---|---|
| Suite, seed 7921, `--wide --harsh`, 4 min | 6212067a | Passed: 282,841 calls, 89 faults |
| Suite, seed 7928, `--wide --continuous`, 17 kinds of fault, 4 min | d54cda43 | Passed: 209,735 calls, 122 faults |
| 1,000 seeds: 79001-79300, 1079001-1079150, 3079001-3079050, 4079001-4079500 | 6212067a | Passed. Backings were revoked in 900, and separate runs dropped in 304 |
| 1,050 seeds: 80001-80300, 1080001-1080150, 2080001-2080050, 3080001-3080050, 4080001-4080500 | ce7559fe | **One failed.** Backings were revoked in 935, and separate runs dropped in 319 |

### What failed

| Run | What happened |
|---|---|
| Seed 1080002 | One range stayed unhealthy for a minute. Its first replica had a bad block, the simulator ordered a new copy for the second, and the third was behind the cut log. So none could send a copy until the bad block was taken away. That is two bad replicas, which the assumptions leave out. The record was right, and the simulator is unchanged |
| 7924 | 254 HTTP feeds sent `unproven` to a node of 7f87533c, which refuses that field. No other rule failed |
| 7930 | A held import failed after a stop of all nodes, as the manual says. The recorder expected another code. No other rule failed |
| 7926 | After a partition, the nodes lost touch with each other for good, and the recorder ran out of file descriptors, so nothing was checked. Its proxies searched all nodes' descriptors for each new connection, and probably starved. That is not proved. It did not recur in 7929, with the same proxies and such partitions |
