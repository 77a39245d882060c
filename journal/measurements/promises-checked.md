# The promises, checked afresh

Tests grow beside the code, and so can share its blind spots. So a model that wrote none of the product's code took the promises from the brief and the manual, and judged them from outside, with every node its own process.
[Earlier checks](promises-checked-earlier.md) have their own runs and findings.

**No run lost an acknowledged write or gave a wrong answer.** One promise of time was [missed](#what-failed), by a known issue. This check is narrower than the one before: it ran none of that one's scenes, so much is [not judged](#not-judged).

## How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits. Six nodes in three zones, with TLS and wall clocks 200 ms apart, meet 40 kinds of fault and bursts of 100 to 180 lease moves a second, beside imports, backups, restores, feeds and a standby. The recorder calls only public interfaces, and is not part of the project |
| Switch | At the end of a record, a new standby takes over by `--switch` while clients write to both clusters, and a node of either is killed |
| Suite | [The fault suite](../../docs/testing.md#faults-on-real-processes) |

"Held" means in [those runs](#every-run). It says nothing of situations that they do not reach. Bugs 2300 to 2305 were found by aimed scenes and by reading, and none by these runs.

## Verdicts

P1 to P11 are [the guarantees](../../docs/guarantees.md). A star marks what is new or changed since 7f87533c.

| | Promise | Verdict | By, and what was left out |
|---|---|---|---|
| P1 | A write survives crashes, of a minority or of all nodes | Held | Record, suite. Not a loss of power |
| P2 | Transactions are serializable whatever the clocks say, and each run sees one state | Held | Record, suite |
| P2 | Only `Update` reads early, and nothing leaves it too soon | Held | Record. Only one early sum of adds had to be traced |
| P2 | `Update` neither deadlocks nor starves | **Broken** in time | Record: every call ended, but [some after 5 s](#what-failed) in a healthy cluster |
| P3 | No write lands beneath a read, the past never changes, and `history` is kept | Held | Record, suite; also across stops of all nodes |
| P3* | A transaction, a snapshot and a stamp fail after a stop of all nodes, as does a feed from a time. None fails so without one | Held | Record, in Go and HTTP. Not with disks put back, nor in another cluster |
| P4 | A commit applies once, its outcome can be learned, and a failed call has applied nothing; own IDs, also after a restore; scans | Held | Record, suite |
| P4 | Feeds, parts and cursors give each version once, and cursors pass a stop of all nodes | Held | Record, suite |
| P5 | Reads, `now` and a backup's end are fresh | Held | Record, suite. One machine's monotonic clocks have one rate |
| P5* | No read goes back behind another client's, with or without `hedged_reads` | Held | Record, suite. Three records had that setting on, and sent 26,500 hedges |
| P6 | An import, purge, replacement or revert is whole or absent, and an aborted one is in no read, feed or restore | Held | Record, suite, demo, ledger |
| P6* | An undecided import fails after a stop of all nodes, and for that reason at no other time | Held | Record. Not the abort whose disks are put back |
| P7 | Restores and queries of a backup are exact at every covered time, through compactions, joins and expiries | Held | Record, suite, demo, ledger |
| P7 | A chain is never continued over lost history | Held | Suite, by `disks-back` |
| P8 | A partition, a damaged chain or an interrupted job or scan gives no partial answer | Held | Record, suite |
| P8* | Nodes that are cut off with a minority of the members stop serving | Held | Record: they served nothing from 16 s on, and some calls before |
| P9 | An empty, damaged or old disk costs no write | Held | Record, suite |
| P9 | A crash beside a stopped or long dead node goes on within 5 s. Otherwise the range waits, `status` names the node, and `abandon` goes on | Held | Record, a few times each: 3.44 s at worst |
| P10 | The old rate returns after faults, and memory is bounded | Held | Suite. Not after overload |
| P11 | A standby shows only its primary's states, and is promoted exactly | Held | Record, by `--drill` |
| P11* | A plain promotion is refused beside a live primary. A drill leaves that alone. A switch loses nothing, and the fence outlasts a restart | Held | Record, switch. Not a lost primary |
| Recovery | A lost holder's ranges serve within 3 s. Health returns, and jobs end | Held | Record, suite: 2.59 s at worst, with about 100 ranges |
| Upgrades* | From 7f87533c a node at a time, and back until `upgrade finish`, loses nothing | Held | One record, with faults among nodes of both releases. Only the new client |
| Clients | Exit codes; HTTP, gRPC and the batched stream; counters and counts; authors; dry runs change nothing | Held | Record |

### Not judged

- **New:** `recover` with `--lost-are-off`; revocation at cut-off nodes; `--ids`; pipes and key templates; names for several nodes; locked buckets; deletions that wait after a stop; the times that a restored cluster refuses; the thin clients' stamps; the 30 minutes for a silent node; long reads and the check of room; the speed of hedged and cold reads.
- **As before:** a loss of power; overload and full disks beyond the suite's faults; exports among millions of tombstones; seven days of held history; Amazon's S3; the runbook; roles, encryption and revocation; purge schedules; placement and slow nodes; events, the console and metrics; Python, Java and TypeScript; earlier releases' stores and chains; every size and speed.

The project's own tests cover most of these. The [known issues](../../docs/known-issues.md) break promises of time and progress in scenes that were not run here.

## The recorder's changed rules

| Rule | Change |
|---|---|
| Order of reads | It now learns from absences, transactions and reads of named times, and from one key of a commit for all. `test/history` has it as `read-order` |
| Stops of all nodes | Feeds from times and reads of the past are `unproven`, so they are still compared. Other clients keep a time, a stamp, a transaction or a held import, which must fail after such a stop and only then |
| The members' lease | A new fault outlasts it. Those nodes must stop serving, and may hang up on their clients |
| Short faults | One node or two pause for 5 to 165 ms, again and again, which excuses no failed call |
| Early sums | The snapshot must lie below each add that is used, and have nothing that was sent later |
| Early failures | A flipped bit excuses them only if the node took a new life, and a queue only within 60 ms of the deadline |
| Reverts | One of over 4 MiB is never read early. One of over 20,000 rows may answer writes with `span_busy`, as the manual says: **that is looser than before** |

The checker caught all 85 corruptions for which the first record had a call, eleven of them new. Four written records test the last three rows' stricter parts.
It can still miss a bug: at e205ba09, a hedged `GetMany` of an idle range could fail with `not_covered`. Seed 7916 passed over that, and 76a84f36 fixes it.

## Every run

Each had four cores of a shared 32-core virtual machine, for nodes and clients together. Other work ran there at a lower priority. The host stole under 1% wherever that was noted, which is all but the first row. No run was repeated.

| Run | Commit | Calls | Faults | Cores idle | Result |
|---|---|---|---|---|---|
| Suite, seed 7901, `--wide`, 4 min | c68d2b73 | 292,925 | 87 | | Passed; failovers took up to 2.41 s |
| `demo` | 520c23f1 | | 2 | 53% | Passed, with 7 restores |
| `workload ledger`, 3 nodes, 20 s | 520c23f1 | | 2 | 3% | No violation, with 7 restores. It missed its limits of latency |
| Record, seed 7911 | 520c23f1 | 84,435 | 12 | 23% | **Failed** by two mistakes of the checker |
| Record, seed 7912 | Two | 404,797 | 31 | 12% | **Void** |
| Record, seed 7913, hedged | cbe80e9b | 145,472 | 21 | 21% | Passed |
| Record, seed 7914, hedged | cbe80e9b | 342,385 | 37 | 7% | **Failed** on time, and by one outdated rule |
| Suite, seed 7902, `--harsh`, 3 min | cbe80e9b | 332,207 | 68 | 9% | Passed; 1.84 s |
| Record, seed 7915, from 7f87533c, clocks alike | 2ff965a2 | 203,709 | 29 | 6% | **Failed** by a refusal that the manual states |
| Suite, seed 7903, `blink` and `kill-all`, half hedged | 00cffe2e | 102,957 | 10 | 5% | Passed |
| Record, seed 7916, hedged, 5 s of history | e205ba09 | 156,008 | 17 | 8% | **Failed** on time |
| Record, seed 7918, default settings | fcdabc8f | 258,139 | 29 | 5% | **Failed** on time. This is the last commit that was checked |

The suite ran with `--failover-limit 0`, which only measures. Each record from 7913 on ended with a switch. Each took 2.9 to 4.7 s, and lost none of 1,240 to 2,794 commits.

### What failed

| Run | What happened |
|---|---|
| 7914, 7916, 7918 | 48 callers each locked one of four keys and wrote three. Some waited up to 6.6 s, where the recorder allows 5. That is the known issue of transactions that meet in several hot ranges. In three such bursts 7f87533c made 82 to 94 commits, with waits of up to 5.7 s, and e205ba09 made 67 to 73, with up to 5.2 s. That is one run each of seed 7917, cut off after 36 s, on full cores, and only the second program had the overlay that skews clocks, so it neither shows nor excludes a slowdown |
| 7911 | 156 calls ended early at nodes that had lost the members' lease, which hang up as the manual says. Two imports were rightly refused a time from before a stop |
| 7914 | 14 writes met `span_busy` during large reverts |
| 7915 | 70 HTTP reads sent a stamp to a node of 7f87533c, which refuses that field |
| 7912 | The server's file was replaced by mistake, so restarted nodes ran cbe80e9b beside 520c23f1. A field of the manifest had changed its type between those two unreleased commits, and each took the other's links for damaged. One full backup then raced a link that it could not read, and wrongly told the cluster that writes were lost. No read or restore was wrong, but backups, feeds and outcomes were refused. One `Update` also waited 5.4 s |

## Found on the way

A stop of all nodes now holds collection back for a day. So the suite's rounds with 10 s of history collected nothing after their first `kill-all`, and tested less than before. The suite now sets `ages_confirmed`. The simulator's seeds with a short history do not.
