# The promises, checked afresh

Tests grow beside the code, and so can share its blind spots. So a model that had written none of the product's code took the promises from the brief and the manual, and judged them from outside, with every node its own process.
[Earlier checks](promises-checked-earlier.md) have their own runs and findings.

**No run lost a write that it was promised to keep, or showed a state that the history does not have.** Five bugs were found. Others fixed four of them:

| Bug | What happened | Now |
|---|---|---|
| [3124](../bugs/3124-get-overtaken-by-a-restore.md) | A get that met a restore's commit found the target empty, as it had just been, where `span_busy` is promised | Fixed |
| [3122](../bugs/3122-wait-timed-out-on-an-early-read.md) | A wait timed out though a version had come just before | Fixed |
| [3120](../bugs/3120-rate-did-not-hold-on-a-hot-key.md) | A caller's rate did not hold on a contended key, and then shut the caller out | Fixed |
| [3123](../bugs/3123-init-lost-its-answer.md) | `init` ended with `outcome_unknown` though nothing had failed | Fixed |
| [3121](../bugs/3121-priority-among-long-reads.md) | Priorities do not order counts and long scans | Open |

The verdicts are of 85070b91. After it the product got only an escape in printed keys and two fixes: of 3124, and of [3200](../bugs/3200-a-clock-jump-lived-on-in-permits.md), which the fault suite found and this check did not.
The final code, cb784a1b, got one shorter record. The upgrade, the releases' files, recoveries and rejoins were not tried again on it.

## How they were judged

The recorder calls only public interfaces, and is not part of the project. It notes every call of every client, with its start, end and answer. Its main cluster has TLS, and wall clocks 200 ms apart.

| Load | What happens | Held against |
|---|---|---|
| Usual | Six nodes in three zones are killed, paused or cut off for 20 ms to seconds, and get old, empty or damaged disks. Beside that run lease moves, imports, backups, restores, feeds, lookups, waits, two sinks, a standby and a served backup. Clients use Go, Python, HTTP, gRPC and the command | A replay of the commits, and real time across clients |
| Upgrade | The usual load, while each node goes from 7f87533c forward, back and forward again, and then `upgrade finish`. Faults come between the steps. Until the finish the command is the old one | The same |
| Recover | Two of six nodes are cut off, and mostly then killed or paused. A survivor may be killed amid the command, which is also cut short | The histories that are left, and what the command reported |
| Rejoin | Two clusters trade places by switch, takeover and `--unfenced`, and hold drills. Clients call both. One or all nodes are killed amid the steps | The histories at both, and the writes that were saved |
| Callers | Three names load one range alike, with priorities and rates | Counts of their calls |
| Releases | Each of the five releases writes three stores and two chains, one encrypted, and is killed or stopped amid writes, with an import held | What its clients were told, at nine times |

"Held" means in [these runs](#every-run). It says nothing of situations that they do not reach.

## Verdicts

P1 to P12 are [the guarantees](../../docs/reference/guarantees.md). A star marks what the brief itself asks for.

| | Promise | Verdict | What was left out |
|---|---|---|---|
| P1* | A write survives crashes, of a minority or of all nodes | Held | A loss of power. The stores were in memory, so no sync was tested |
| P2* | Transactions are serializable, and no row or add is lost or repeated while leases move | Held | More than 283 moves a second |
| P2 | Every run sees one state, and nothing leaves `Update` before what it saw has committed | Held | |
| P2 | `Update` neither deadlocks nor starves | Not judged | No limit was set. The slowest call of any kind waited 12 s in a healthy cluster |
| P3* | No write lands beneath a read, and the past never changes | Held | |
| P4 | A commit applies once, its outcome can be learned, and a failed call has applied nothing; own IDs; scans; feeds and cursors | Held | Outcomes that are hours old |
| P4 | `wait` gives a key's next version, and times out only if there is none | Held since the fix of 3122 | Other clients than Go |
| P4 | A sink gives each version in order: once to Kafka, and at least once to a webhook | Held, with the sinks killed again and again | A real broker; `--initial-scan` |
| P5 | Reads are fresh, and none goes back behind another client's, whether a holder or a follower answers | Held | Java and TypeScript; monotonic clocks of different rates |
| P6* | An import is whole or absent, and an aborted one is in no read, feed or restore | Held. Recoveries and rejoins brought none back | An abort after which all disks are put back |
| P7* | Restores and queries of a backup are exact at every covered time | Held, also inside joined links | Copied sheets were not counted |
| P7 | A restore's target refuses reads and writes until it ends | **Broken** twice at 85070b91, by 3124. Held since its fix | |
| P7 | `backup serve` shows only the cluster's states, takes no write, and its present only moves on | Held | Access rules; how soon it has a new link |
| P8* | A partition, a damaged chain or an interrupted job gives no partial answer | Held | |
| P8 | `recover run` loses only what it lists, and a lost write never shows again | Held in four recoveries, which lost four acknowledged versions | Ranges with no replica left; feeds. No commit was torn, so that rule was never needed |
| P9 | An empty, damaged or old disk costs no write, with three voters or five | Held | Two old disks in one zone; the 5 s of its table |
| P10 | Overload leaves no trace | Not judged | [Bug 3102](../bugs/3102-a-swamped-node-stays-swamped.md), found by other runs, breaks it |
| P11 | A standby shows only its primary's states. A switch loses nothing. A rejoin saves just what it gives up, which never shows again | Held in eight rejoins, which saved 3,491 versions | How soon a primary sees its fence |
| P12 | A lookup equals a filtered scan of the same time, or is refused | Held, also in transactions, on a standby, and across recoveries and rejoins | Fields that are no integers |
| Recovery | A lost holder's ranges serve within 3 s | Held in five faults: the slowest call on one key waited 1.2 s | Many ranges. Other runs set no limit |
| Recovery | Health returns, jobs end, and replicas agree | Held here. **Broken** at 85070b91 by 3200, since fixed | Clocks that jump far ahead. These step back by seconds and return, so no record tests that fix |
| Callers | A rate holds for each kind of call, and after a stop of all nodes | Held since the fix of 3120 | Other clients than Go |
| Callers | Priorities order a loaded node's work | Held for gets, at 153 to 51 to 1. **Broken** for counts, by 3121 | The exact shares, since the high name's demand was bounded |
| Upgrades | From 7f87533c a node at a time, back, forward again and `upgrade finish` lose nothing | Held | Old client libraries; skewed clocks |
| Upgrades | The stores and chains of all five releases open whole | Held in all ten runs: in the stores, in queries, restores and `backup serve`, and under a new index | More than 7,200 rows |

**Not judged:** every other promise of time, size or speed; exports among millions of tombstones; `recover apply`; full disks; Parquet and locked buckets; roles and revocation; purge schedules; placement; events and the console.
This check ran neither the fault suite nor the simulator's seeds.

## Can the rules fail?

- **Corrupted records.** The rules caught all 103 corruptions of record 8131, and all 21 of the recoveries' and rejoins' records. Six more found no call to corrupt there, and four of those were caught in 8112. Seven of the 103 are small made-up records, of cases that a run may not reach.
- **Planted bugs.** A build whose holders serve without permits failed 8116 with seven violations. One whose followers answer by their own logs failed 8117 with a stale read. The same commit without them had no such violation in 8118.
- **The mechanisms ran.** A record fails unless the nodes' counters show 100 hedged reads answered and 10 backings revoked.
- **Four rules were tightened.** An early sum's snapshot lies below each add that is used. A flipped bit excuses a node's failures only if it got a new life. A queue excuses a write only within 60 ms of its deadline. A revert of over 4 MiB is never read early.

These rules were stricter than the manual, and were loosened after they had failed. Nobody else has read the changes.

| After | The rule now allows that |
|---|---|
| 8102, 8111 | A feed from a bare time is refused after a stop of all nodes, and a lookup before its index is whole |
| 8111, 8122 | A name that is over its share is `overloaded`. One call of a name with a low share waited out all its 30 s |
| 8112 | A put of an indexed row waits for its index's range |
| 8118 | A node with TLS that is cut off for seconds hangs up on its clients |
| 8119 | A held import fails after a stop of all nodes |
| 8122 | A large revert's span refuses writes |

## Every run

All had three or four cores of a virtual machine whose load average was 20 to 190. The Python client took part from 8114 on, but for 8116, 8117 and the upgrade.

| Record | Load | Commit | Calls | Hedges answered | Backings revoked | Result |
|---|---|---|---|---|---|---|
| 8131 | Usual, with the 3 s limit | 85070b91 | 60,062 | 4,266 | 261 | **Bug 3124** |
| 8132 | Upgrade | 85070b91 | 147,940 | 2,962 | 112 | Passed |
| 8133 | 8 rejoins | 85070b91 | 38,966 | | | Passed |
| 8134 | 4 recoveries | 85070b91 | 21,308 | | | Passed |
| 8135 | Short faults and partitions, with 5 s of history | 85070b91 | 125,795 | 9,943 | 1,314 | **Bug 3124**, with no fault in force |
| 8136 | Five voters, old disks, clocks that step | 85070b91 | 145,072 | 13,399 | 445 | Passed |
| 8137 | Crashes beside dead nodes, contention, damage | 85070b91 | 160,628 | 8,940 | 353 | Passed |
| 8138 | Callers | 85070b91 | | | | Passed. Counts were only measured |
| | Releases | 85070b91 | | | | Passed |
| 8140 | Short faults, a stop of all nodes, an old disk | cc6dfddb | 87,328 | 7,906 | 783 | Passed |
| 8141 | Short faults, clocks that step | de8a76cc | 136,663 | 11,561 | 1,943 | Passed. It was meant for the fix of 3200, but built before that |
| 8142 | The same | cb784a1b | 77,008 | 8,996 | 927 | Passed. This is the last commit that was checked |

Bug 3124 did not show in 800 restores whose targets were read all the while, with no fault. With a sleep of 3 ms between a get's choice of time and its read, it showed 47 times in 40 restores at 85070b91, and never in 120 at cc6dfddb.

Before those, on commits from 901ef8be to d1229763:

| Records | Result |
|---|---|
| 8104, 8108, 8113, 8115, 8120, 8121 | Passed: 12 rejoins, 8 recoveries, callers, and a usual load |
| 8103, 8106 | **Bugs 3120 and 3121** |
| 8109, and 8110 with an upgrade | **Bug 3122**, and nothing else |
| 8105, 8111 | **Bug 3123**, which ended the first |
| 8101 | **Failed** since the recorder promoted beside a living primary, which is rightly refused |
| 8102, 8111, 8112, 8118, 8119, 8122 | **Failed** by the rules that were too strict |
| 8107, 8114 | **Void**, by mistakes of the recorder |
