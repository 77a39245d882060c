# Earlier checks of the promises

These are in order, from the first release on. [The last check](promises-checked.md) has today's verdicts. [One section](#at-3d9c699c-and-f25a05fb) says what each ID on this page means.

Tests grow beside the code, and so can share its blind spots. This list was made from the design's promises, the README
and `docs/` alone, without reading the product's code. It says what judges each promise, and what nothing does.

## What a record of clients' calls judges

Names are [the checker's](../../test/README.md#the-checker). Those in bold, and the calls in bold, were added for this list.

| Promise | Judged by |
|---|---|
| P1. An acknowledged write survives crashes and power loss, of a minority or of all | `versions`, `replay`, earlier rounds' fingerprints |
| P2. Transactions are serializable, whatever the clocks say | `replay`, `one-version`; without timestamps, `cycle`, `list-order`, `lost-append` |
| Every run of a transaction sees one snapshot; gaps and absent keys count as read | `replay`, also of the runs that failed |
| A one-shot's conditions, gets and counters hold just before its writes | `condition`, `counter`, `replay` |
| `Put`, `Delete` and `Exec` cannot conflict | **`refusal`** |
| P3. No write goes beneath a read; a read as of T never changes | `write-under-read`, `replay` |
| The whole `history` setting is kept | `history`, `versions` |
| P4. A commit applies once, and its outcome can be asked for | `settled`, `one-outcome`, `counter`, `versions` |
| An own ID returns its first outcome, and refuses other content | `one-outcome`, `one-id` |
| A failed call applied nothing, also under overload or on a full disk | `not-applied`, `versions`, with `--flood` and `disk-full` |
| A scan has each row once, and one that fails has given a right first part | `scan-order`, `replay` |
| P5. Reads, `now` and a backup's end follow every acknowledged commit | `fresh`, `linearizable`, `write-order`, `now` |
| P6. An import appears whole at its timestamp, or never; it has one decision | `replay`, `not-applied`, `one-outcome` |
| `--on-existing` goes by the commit's timestamp; `--on-duplicate` by the files' order | `on-existing`, `replay`, **`refusal`**, also of **rows stored as files** |
| An import's span stays writable | **`refusal`** |
| P7. A restore, and each query of a backup, gives the state at T, also after compaction and expiry | `replay`, `fingerprint`, `versions` |
| Every time in a link is covered; `latest` never falls back | `coverage`, `latest` |
| The cluster keeps what the next link needs; of two racing backups, one starts over | **`hold`** |
| A restore's target has no other rows, and refuses writes | **`target`**, with **writes into it** |
| P8. Partitions and interrupted jobs never give partial data; a cancelled job has no effect | Every check, and `cancelled` |
| Faults never damage a chain; the blob server keeps what it acknowledged | `coverage`, **`refusal`**, and the last `verify`, with power loss |
| P9. An old, empty or damaged disk catches up first | Every check, and the demand for a new life |
| A lost holder's ranges serve within 3 s; after healing, all is healthy and every job ends | The timed failovers, and each round's end |
| gRPC and **JSON** clients have the same guarantees; `revert` restores a span; values may be empty or 1 MiB | Every check, with `--wide` |
| The fingerprint is as specified | `fingerprint`, which the checker computes from the specification |

## What only other tests judge

| Promise | Why no record does | Tests |
|---|---|---|
| A damaged or gapped chain fails explicitly | No fault harms a backup's files, so that `damaged` stays a violation | `archive`, `restore`, under [P8](../../docs/reference/guarantees.md#p8-no-partial-answers) |
| A chain holds history for seven days; a held import aborts after one | Runs last minutes | `test/ageing`, new, through the public client |
| Outcomes last an hour, and then an ID is too old | The same | `store`: `RetryTooOldToBeRecognisedIsRefused` |
| Monotonic clocks may differ by 2% | One machine has one rate | `liveness`: `RandomFaults`, at up to 1.8% |
| A transaction sees its own writes; `View` ends; limits on sizes | They concern one client alone | `kv`: `TxSeesItsOwnWrites`, `ViewEndsUnderConstantChange`, `LimitsAreNamedAndChangeNothing` |
| Schedules | A record must know each link | `restore`: `ScheduleMakesEachBackupOnceAndRenewsItsChain` |
| A rolling restart fails no request; the runbook's steps work; `recover` | Other faults would excuse a failure, and `recover` may lose writes | `test/e2e`, `rescue` |
| File formats, exit codes, TLS and roles, secrecy of backups, the TypeScript client | They are not about the state of keys | `importer`, `cli`, `archive`, `npm test` |
| Balance, bounds on queues and memory, speed | They are not answers | `balance`, `upkeep`, `serve`, and [measurements](../../docs/reference/performance.md) |

## What nothing was found to check

- That an outcome under a caller's own ID lasts a day more than others. Skipping the wall clock ahead does not
  age outcomes, so `test/ageing` cannot show it.
- That a scan over more than 256 ranges is fresh under faults. A round has about 50.
- How soon a lost replica is replaced under load. The suite fails only after three minutes, and prints each wait over 15 s.
- Backups on Amazon's own S3, and a disk that lies about its syncs.

## Runs

One machine is a 32-core virtual machine that other work shared, at load averages from 9 to over 400. Separate machines
are five nodes of two cores, a blob server and a client, each a virtual machine. A loss of power dropped all unsynced
writes. Two nodes ran the release binary, and three the test node with small buffers. Every such run was `--wide`.

### First pass

| Where | Commit | Seed | Load | Operations | Faults | Result |
|---|---|---|---|---|---|---|
| One machine | aa8f814 | 9101 | 10 min | 1,477,721 | 268 | Passed; the worst of 10 failovers took 1.99 s |
| `--wide` | c7426e0 | 9102 | 8 min | 1,230,205 | 214 | Passed; the worst of 6 took 2.12 s |
| `--wide --flood 20000`, no failover limit | 83f3d91 | 9103 | 1 round | 900,979 | 51 | **Failed**, by a bug in the suite |
| The same, with that mended | c7426e0 | 9103 | 8 min | 1,619,452 | 213 | Passed |
| `--wide --only disk-old,disk-empty` | c7426e0 | 9104 | 4 min | 859,897 | 23 | Passed, with slow repairs |
| `--wide --nodes 3` | df80176 | 9105 | 14 min | 3,128,213 | 348 | Passed; the worst of 12 took 2.25 s |
| Separate machines | a9db16d | 9111 | 8 min | 1,065,554 | 33 power losses (23 of one to three nodes, 7 of the blob server, 3 of all); 8 partitions; 4 pauses | Passed |
| The same, striped and encrypted, with `--bad-clocks` and rebuilds after 4 s | c7426e0 | 9112 | 6 min | 713,242 | 14 power losses (3, 4, 7); 1 partition; 6 pauses; 19 clock jumps of 0.4 s to an hour | Passed |
| Simulator | c7426e0 | 1–3,000 | | | | **4 failed**, all by `hold` |

On separate machines, no node exited by itself or had to start a new life.

| Finding | Evidence |
|---|---|
| The loser of two racing backups could fail with `not_covered`, and advise a new chain | Simulator seeds 491, 1261, 1504 and 2444. It had begun from the old last link, and the winner's success released that history. No data was wrong, and the chain went on. Until `hold`, a backup was free to fail. Fixed in 0704bd0 |
| A range kept a lost disk's replica for 20 to 100 s, where most took under 3 s | Seeds 9102 to 9104. The one range that was watched for 45 s changed holders at least 17 times meanwhile. Each move restarted the wait for an abandoned learner. Since 1ccd367, seed 9104's 34 disk faults each end within 10 s |
| The suite's new JSON client took a killed node's `EOF` for the end of a scan | Both empty scans of seed 9103 fell on the deaths of the two nodes that it called. `TestOnlyItsLastLineEndsAScan` fails without the fix. A run of seed 9102 with the same bug was stopped in its first round |

### Between the passes

On 58055e8, four of the simulator's seeds 1 to 10,000 failed, and none by a wrong answer. The same seeds had passed on
8214bf8. A seed does not fix the order of goroutines, so one clean run says little of what fails once in a hundred.

| Seed | Repeats | Finding |
|---|---|---|
| 371 | 1 in 150 | **A range stayed unserved after one lost disk.** A follower's disk stalled while the lease moved on and its old leader's replica was removed. It then never took a later term. Fixed in fb6a9f6 |
| 8077 | 9 in 200 | **The same, by another way.** A node was down through a merge and a split, and returned just before another lost its disk. It kept a stale frozen replica, and got none of the new range. Fixed in fabc842 |
| 5653 | | A compaction held a mutex across a call, which stops simulated time. Real nodes only wait. Fixed in 1ad184c |
| 5201 | 19 in 150 | A bug in the workload: it expired a link that was acknowledged only later, and then demanded it. None in 200 since ced7dd0 |

Of 58 planted bugs, one was missed on ced7dd0: a holder that serves after its support has lapsed. Its test caught it in only
48 runs of 100. The test now repeats its scene, and caught it in 40 of 40 (b4b7a52).

### Second pass

All on fb6a9f6, each run once. The timed runs met load averages from 19 to 96. Only `internal/node/rescue` changed afterwards,
which none of these runs uses.

| Where | Seed | Load | Operations | Faults | Result |
|---|---|---|---|---|---|
| One machine | 9201 | 10 min | 1,385,255 | 270 | Passed |
| `--wide` | 9202 | 10 min | 1,512,095 | 274 | Passed |
| `--wide --flood 20000`, no failover limit | 9203 | 10 min | 2,510,765 | 262 | Passed |
| Separate machines | 9211 | 7 min | 865,443 | 31 power losses (19 of one to three nodes, 7 of the blob server, 5 of all); 12 partitions; 2 pauses | Passed |
| The same, striped and encrypted, with `--bad-clocks` and rebuilds after 4 s | 9212 | 5 min | 573,687 | 9 power losses (4, 0, 5); 1 partition; 5 pauses; 14 clock jumps | Passed |
| Simulator, and its rules alone | 1–10,000 | | | | Passed |
| Simulator: 1,500, 600 and 600 repeats | 371, 8077, 491 | | | | Passed |

No wait for a healthy status passed 15 s on one machine. On separate machines, no node exited by itself or had to start a
new life. All 58 planted bugs were caught on b4f8be7, in four runs of four.

## After the first release

Nearly every protocol then changed, so the list was made again from the design and the manual. The first table's rows still hold.
These promises are new, or had lost their check. Bold marks what was added for this list.

| Promise | Judged by |
|---|---|
| Only a first `GetForUpdate` in `Update` is early: none in `Begin` or `View`, no `Get`, `GetMany` or `GetRowForUpdate` | `not-applied`, `replay`, with **each of those on hot keys, asking for no timestamp** |
| No error, panic or success leaves `Update` before what it saw has committed | `not-applied`, and `linearizable` with **a read straight afterwards** |
| A further read agrees, waits or ends the run | `early`, `replay`, with **a further read of each kind, and functions that ignore its error** |
| Chains of such runs cannot wait in a circle | Each round's end, with **two keys taken in both orders, over up to 24 handles** |
| A restarted disk counts only once vouched for | Every check, under `disk-old-unseen` and `kill-all` |
| P10. The old rate comes back, and memory is bounded | The suite's calls that keep coming, and `test/overload` |
| No row is lost or duplicated under hundreds of handoffs a second | Every check, with **`--moves`** |
| A `resolved` time follows all versions up to it | `feed` |
| It never goes back; a feed ends at `until`, or at or after every acknowledged commit; keys come in order; gRPC gives the same | **`feed`, `now`, with periods of any span** |
| A version names its import | **`writer`** |
| A schedule leaves no gap, and joined links keep every moment | `coverage`, `replay`, `feed`, with **`--continuous`** |
| An aborted import's rows are in no read, feed, history or restore | `not-applied`, `feed`, `versions`, `fingerprint` |
| `backup imports` has each import's outcome | **`one-outcome`** |
| A backup never calls lost history good | `disks-back` |

To see that the record can tell, four of the planted bugs in early reads were put into the simulator.

| Bug | Runs that failed |
|---|---|
| An error or panic leaves `Update` at once | 18 of 40 |
| Every locking read is early | 31 of 40 |
| A commit does not check its early read | 29 of 40 |
| A scan does not wait for the early read before it | **None of 40.** Scans followed early reads only in chains that seldom fail. With scans where prepares fail, 11 of 60 |

No record judges these: own IDs after a restore into another cluster (`restore` tests that); that a restart beside a dead node needs no
operator (`store`). The feed over HTTP, `--keep` and `--every` were left until [later](#after-the-hot-paths-were-rewritten).

### Runs

All shared one machine at load averages from 60 to 240, so no time limit was applied. None gave a wrong answer.

| Code | Seed | Flags | Load | Operations | Faults |
|---|---|---|---|---|---|
| 3fe23a8 | 3001 | `--wide` | 4 min | 374,148 | 107 |
| About 9db4138 | 3002 | `--wide --continuous --handles 16` | 4 min | 192,570 | 97 |
| | 3003 | `--moves 500 --handles 16` | 3 min | 169,957 | 74 |
| 8a44baf | 3004 | `--wide --continuous --nodes 3` | 5 min | 277,021 | 123 |
| About e223a10 | 3005 | `--wide --flood 5000` | 4 min | 280,066 | 92 |
| | 3006 | `--moves 600 --handles 24 --nodes 4`, 18 kinds of fault | 4 min | 107,749 | 105 |
| The new storage engine, just before it landed | 3007 | `--wide --continuous` | 6 min | 382,040 | 148 |

The machine let only about 200 of the lease moves a second through, so 500 is not shown. Seeds 3002, 3004 and 3007 read and restored 51 moments inside joined links.

A separate program used only the public client, on three nodes that it killed, paused and restarted for two and for four minutes. It ran a bank, a
queue with a hot counter, a rota open to write skew, aborted imports over the bank's keys, and a follower that summed the bank at each `resolved` time.
It then restored a middle moment into a new cluster, and repeated every own ID there. Nothing was wrong in 64,933 queued items, 137 moments and 4,569 IDs.

The simulator ran about 3,200 seeds, 1,200 of them on the new engine. Four failed by a lack of progress, apart from a failure of `hold` that was already known and is fixed.

| Seed | Finding |
|---|---|
| 241, 680 | **A backup ran for ever.** It was publishing into one chain when a full backup began the next, and then read only the newest. Fixed in 8a44baf |
| 2831, in 19 repeats of 30 | **`status` said healthy while ranges had two replicas.** The check took seconds, and kept the answer of a node that then found its disk old. The next disk was taken on that verdict, and ranges lost their majority. Fixed in 5426830; none in 30 since |
| 4264, in 1 repeat of 16 | **After a power cut, a node with an empty disk rejoined only if it happened to ask a node whose replicas waited for it.** In eight runs it took 1 to 102 s, and under 2 s once any node would do |
| 3003, on real processes | **After a disk was replaced, one or two ranges lacked a replica for over 75 s.** Their leases moved several times a second, and each new holder began the learner's catch-up, or its wait for an abandoned learner, afresh. An operator's lease move now yields to a repair. Yielding only until the new voter was in was not enough: the dead replica was then never dropped |

### Separate machines, on the new storage engine

Five virtual machines of four cores had the stores, and one of eight the clients and the blob server. Each of three passes ran two or three
clusters side by side on them, under the same faults. A loss of power dropped all unsynced writes, and every node came back. The faults were timed by the clock, and not aimed. The
load keeps imports, backups and restores going all the time.

| Pass | Code | Power losses of one, two and all nodes | Partitions | Pauses | Slow disks |
|---|---|---|---|---|---|
| 1 | 39726bc | 12, 0, 7 | 6 | 4 | |
| 2 | About 219dec6 | 5, 4, 7 | 3 | 1 | Two, for 150 s |
| 3 | 15d02be | 7, 4, 10 | 4 | 3 | One, for 90 s |

"Mixed" is three test nodes with small buffers and two release nodes, and "small" five test nodes. "Hasty" rebuilds, splits and merges within seconds.
The suite always ran `--wide`. In the last pass, test nodes had pages of 32 KiB, and every node went through at least 1,600 tables.

| Pass | Seed | Nodes and flags | Load | Operations | Result |
|---|---|---|---|---|---|
| 1 | 4001 | Mixed, `--continuous --handles 16 --moves 30` | 5 min | 384,663 | Passed, but imported no files |
| 1 | 4002 | Small, `--handles 24 --moves 200` | 5 min | 231,677 | The same |
| 2 | 4003 | As 4001 | 6 min | 304,784 | Passed |
| 2 | 4004 | Small and hasty, `--handles 8` | 6 min | 394,507 | **Failed**, by time, in its last scans. The record up to there passed the checker |
| 3 | 4005 | As 4001 | 10 min | 672,869 | Passed |
| 3 | 4006 | Small and hasty, `--handles 24 --moves 100` | 10 min | 534,051 | Passed |

The suite writes too little for a release node to cut its log. So passes 2 and 3 also ran `workload ledger` on five release nodes, with a million shipments, 8,000 requests/s for
five minutes, an aborted and a committed import, and seven restores of 7 to 7.8 million rows. In pass 3, power was also lost during those restores and their checks. Neither had a wrong answer or row.
In pass 2, 70,910 requests failed, reported as overload. In pass 3, after the changes to credit and with milder faults, none did.

No node exited by itself, logged an error or had to start a new life. The simulator ran seeds 20,001 to 30,500 beside the passes, on their code, and one failed.

| Found by | Finding |
|---|---|
| `bench hot` across machines | **A hot key never recovered from one stall**, against P10. Three runs of nine failed at 1,000 commits a second. [Fixed](../decisions/hot-keys.md) in 347c20b |
| Simulator seed 29687, in 147 repeats of 160 | A node that was told to stop, while a full disk held up its new store, reported that as a failure. Fixed in bf34ed7; none in 80 since |
| Seeds 4001 and 4002 | The suite named its blob server by host, so the server refused each upload, and the run passed all the same. Since ed10c4e, uploads work and a run begins by trying one |
| Seed 4004 | The test node's pages of 1 KiB cost a round trip each. A scan of the run's 47,779 rows had 50 s, and took 42 s once the machines were idle. No limit changed: such runs now use larger pages |

The engine was also read for lost writes: the order of syncs and renames, the manifest, the removal of tables that a view or the last manifest needs, compactions that race with
ingests and replacements, and dropped errors. Nothing was found. A damaged table that only a compaction meets is logged and tried again for ever, as it was before.

These runs do not show a torn block or a rename that is lost while later syncs survive, since these machines' power losses cause neither. No simulated run reached a scan that
passes deleted rows in one seek, or a full chain of early reads. The code after 15d02be, which is new names and the fix for seed 29687, has not run on separate machines.

## After the hot paths were rewritten

Replication, commits across ranges, scans, locks and routing then changed for speed, and the list was made once more from the manual. Bold marks what was added.

| Promise | Judged by |
|---|---|
| A current scan may pass a commit in flight, but misses no acknowledged one, even a part that is not yet resolved | `fresh`, `replay`, `write-under-read`, with **a scan straight after each commit to a quiet range** |
| A scan's locks hold up writes, but fail none and change no answer | `refusal`, `replay`, each round's end, with **transactions that spoil their first two runs, and some that die locking** |
| A part that only reads keeps later writes above its commit | `write-under-read`, `replay`, with **such parts in the quiet range, and faults aimed at their holder** |
| A call that a node passes on has the same guarantees | Every check, with **new handles**, whose first node passes their gets on |
| The feed over HTTP, and following over HTTP and gRPC | `feed`, `writer`, with **those calls** |
| `--keep` keeps every later time and the list of imports, and expires something | `coverage`, `versions`, `one-outcome`, with **`--keep`**. Bad clocks excuse nothing |
| A commit is in a link within `--every` | No record, since faults excuse it. **`ACommitIsInALinkWithinTheSchedulesInterval`** in `test/ageing` |

The manual promised that last for any backup that takes under half the interval. But after a quick backup the next starts only a fifth early, and the manual now says so.

Relays need four cells, and so over 40 nodes. For the runs marked "relays", an overlay lowered the client's thresholds, so that it always used one.
No record judges the retirement of jobs after 400 days (`restore` tests that) or the limit on a transaction's rows (`test/overload`).

Three bugs were put into the simulator, to see what the record can tell.

| Bug | Runs that failed |
|---|---|
| A current scan waits for no part | 39 of 40 |
| A scan that has waited for one part passes below another | **None of 240.** Only its test in `store` catches it |
| A holder that steps down leaves its early votes out of its summary | **None of 240.** Only its test in `holder` does |

### Runs on one machine

None gave a wrong answer, and each ran once. The early ones met load averages from 30 to 60, and had no failover limit.

| Code | Seed | Flags | Load | Operations | Faults |
|---|---|---|---|---|---|
| 4888e4d | 5001 | `--wide --handles 16`, before the additions | 4 min | 566,432 | 103 |
| Just before 458e1cf | 5002 | `--wide --continuous --keep 10s`, only clocks and kills | 1 min | 141,391 | 70 |
| 458e1cf | 5003 | `--wide --continuous --keep 20s --handles 16 --moves 100` | 6 min | 502,537 | 138 |
| Just before 9630ff7 | 5004 | `--wide --handles 8`, relays | 4 min | 352,709 | 97 |
| 176f0cb | 5005 | `--wide --flood 3000 --nodes 3 --handles 16 --moves 200` | 6 min | 389,700 | 125 |
| 176f0cb | 5006 | `--wide --nodes 3`, built with the race detector, which found nothing | 100 s | 23,660 | 37 |
| 3d5741c | 5007 | `--nodes 4 --handles 24 --moves 300`, 23 kinds of fault | 6 min | 277,414 | 162 |
| d5b34c8 | 5101 | `--wide --handles 16 --moves 50`, with the time limits | 22 min | 3,715,689 | 530 |
| d5b34c8 | 5102 | `--wide --continuous --keep 20s --nodes 3`, the same | 8 min | 1,428,677 | 181 |

In the last two, the worst of 29 failovers took 2.65 s, and the old rate was always back within 1.6 s. But six waits for a healthy status passed 15 s, each with ranges
short of a replica, where the first release's second pass had none. None reached 30 s. The one that was looked at followed an old disk, and its cause was not found.

The simulator passed seeds 40,001 to 40,600 on 0bb5695, 41,001 to 42,200 on 458e1cf, 44,001 to 45,200 on 3d5741c and 46,001 to 47,500 on d5b34c8, and 30 with relays.

### Runs on separate machines

Five virtual machines of eight cores had the stores of three clusters, on d5b34c8, and one of them the blob server. Every node came back after each fault.
"All" lost power one after another, within 4 s. In the second pass one of the five also had the clients, and kept its power.

| Pass | Power losses of one, two and all nodes | Partitions | Pauses | Slow disks |
|---|---|---|---|---|
| 1 | 11, 3, 3 | 5 | 2 | 2 |
| 2 | 9, 2, and 3 of four nodes | 2 | 1 | 1 |

| Pass | Seed | Nodes and flags | Load | Operations | Result |
|---|---|---|---|---|---|
| 1 | 5111 | Mixed, `--wide --continuous --handles 16 --moves 30` | 10.5 min | | **Not judged.** This suite and the next had 16 GB each, which filled their machine, so this one was killed |
| 1 | 5112 | Small and hasty, `--wide --handles 24 --moves 100` | 10.5 min | 1,117,814 | Passed |
| 1 | 5113 | Release nodes, `workload ledger` at 5,000 requests/s | 9 min | 2.7 M requests, and seven restores | Passed, and no request failed |
| 2 | 5121 | Mixed, `--handles 16 --moves 30 --pause 8ms` | 10 min | 990,034 | Passed |
| 2 | 5122 | Small and hasty, `--handles 24 --moves 100 --pause 8ms` | 10 min | 856,465 | Passed |

No node exited by itself, logged an error or had to start a new life. No clock was moved.

## Since the second release

Models that wrote none of the code checked each promise with every node as its own process, with recorders and checkers of their own. The IDs split each promise
of [the guarantees](../../docs/reference/guarantees.md) and the manual into parts: P1 to P10, R for recovery and operations, F for feeds, U for upgrades, M for mixing clusters, S for security,
C for commands and clients, and Z for size. Checks at 05b293d, b5d78bf and 1809ccd found many of bugs 96 to 166; their tables were not kept.

### At 2c72d74

| Part | Runs |
|---|---|
| Core | Nine records of about 1.5 million operations: kills, pauses, cuts, power loss, full, dying, damaged and old disks, wrong clocks, floods and rolling upgrades. Also 81 changes of nodes and disks, and 12 recoveries |
| Clients | 75,000 calls through Go, gRPC and TypeScript under faults and lost answers; 921 steps against a model; 2,100 interrupted commands; 135 files |
| Tools | Twelve runs of imports, backups, expiries and restores under faults; 37 random recoveries; upgrades from both releases |

No record under random faults showed a lost write or a wrong answer. The longest timed failover took 2.80 s, on a machine with load averages of 45 to 180. Aimed scenes broke these:

| Verdict | Promises |
|---|---|
| Broken | One old disk loses no write (P9.2, and by it P1.1, P5.1, P8.1): 199. `abandon` goes on (P9.4): 175. `now` covers commits (P5.3): 186. Lost history is told (P7.2, P7.6, F1 to F3, R9): 171, 178, 179. Overload (P10.1, P10.3): 184, 193, 196. No starving (P2.6, C3): 188. Bad files (P6.6): 170, 180. Exit codes and `status` (P8.3, C1, C4, R8): 181, 194, 202 |
| Held | P1.2, P1.3, P2.1 to P2.5, P3, P4, P5.2, P6.1 to P6.5, P7.1, P7.3, P7.4, P8.4, P9.1, P9.3, P10.5, R1 to R5, U1, U3, C2 |
| Held in the part that was tried | P2.7, P7.5, P7.8, P8.2, P10.2, R6, U2, M1, S2 to S5 |
| Not judged | P7.7, P10.4, R7, S1, Z1, Z2. The README's known issues were not run again |

### At 6a041ed

| Part | Runs |
|---|---|
| Core | Six records of 846,408 operations and 87 faults. About 200,000 steps against an exact model, amid changes of nodes, kills of all, and old, empty and damaged disks |
| Clients | 10,816 runs of TypeScript updates under lost and repeated requests, 26 faults of nodes and 738 changes of ranges; about 1,590 commands under 20 faults |
| Tools | Twelve runs of about 100,000 commits and 1,600 links in all, six of them across upgrades from either release; six upgrades amid large jobs; 52 recoveries; ten times all disks put back |
| Disks and clocks | The scenes of ten recent fixes, and one record of 73,523 calls on seven nodes |

No record showed a lost write or a wrong read. Only the core's first checker was tried with planted faults. One record had waits of 5.9 s on contended cores, which is [bug 80](../bugs/080-long-calls.md).
The longest timed failover took 2.52 s. The checker no longer times a crash beside a dead node, which now waits by design. Aimed scenes broke these:

| Verdict | Promises |
|---|---|
| Broken | Own IDs after a restore (P4.4, P4.6): 212. Damage is told (P8.2): 208. Lost history is told (F2, R9): 223, 226, 233. A chain holds its history (P7.5): 224. Exit codes (P4.3, C1): 228. No starving (P2.6, C3): 210, 218, 231. Overload (P10.1, P10.3, P10.4): 209, 217, 227. Full disks (P10.5, R6): 222, 232. No hang (R3): 211, 229 |
| Broken by known issues, which were not run again | P9.2, and by it P1.1, P5.1 and P8.1; P7.6, R1, M1. All held outside those cases |
| Held | P1.3, P2.1 to P2.5, P2.7, P3, P4.1, P4.2, P4.5, P5.2, P5.3, P6.1 to P6.5, P7.1 to P7.4, P8.3, P8.4, P9.1, P9.3, P9.4, R2, R4, R5, R8, F1, F3, U1, U3, S1 |
| Held in the part that was tried | P6.6, P7.7, P7.8, P10.2, R7, S2, C2, C4 |
| Not judged | P1.2, U2, S3 to S5, Z1, Z2 |

Five more testers tried the fixes that followed, up to 1043291, and found bugs 237, 238, 241, 242, 246 to 248 and 254 to 257. The fixes of 207, 234, 240, 250 and 252, the exact cases of 225 and 244, and the expiry of receipts were not tried.
One more record at cefe5ac, of 51,882 operations and 11 faults, had no wrong answer, but waits of up to 9.7 s on three shared cores, as in bug 80.
The fault suite passed seed 7001 at 85b7438, with `--wide --continuous --handles 16 --moves 50` for 7 minutes. Of 1,600 new simulator seeds at 9d0fabc, two failed: bugs 250 and 252.

### At 3164578 and 2c19e26

These differ only in a test.

| Part | Runs |
|---|---|
| Core | Two records of 196,098 operations and 38 faults. 30,471 commits and 9,804 scans against a replay, under 27 faults of disks and 50 crashes during a start |
| Clients | 162,919 updates beside about 4,900 imports of the same keys, under 246 rounds of faults; 200 followers under faults; 855 cases of the TypeScript client |
| Tools | Four runs of changes of nodes beside backups, expiries and restores, two of them across an upgrade; imports and restores under faults and in races |

No record showed a lost write or a wrong read. Only the first record's checker was tried with planted faults. That record **fails its rule on hangs**, by 147 calls on contended keys, as in [bug 80](../bugs/080-long-calls.md).
In one of the clients' runs a node did not answer for 90 s. Its log was lost, and six more runs did not repeat it.

| Verdict | Promises |
|---|---|
| Broken | Lost history is told (F2): 259. Progress (R3, C3, P2.6): 261, 264, 265, 269, 80. Repair (R6): 262. Drains: 263 |
| Broken by known issues, which were not run again | As at 6a041ed |
| Held in what ran | P1.1, P1.3, P2.1 to P2.5, P3, P4, P5, P6.1 to P6.5, P7.1 to P7.5, P8, P9, R1, R2, R5, R8, F1, F3, U1 |
| Held in the part that was tried | P1.2, by timing only |
| Not judged | All others, among them overload, roles, TLS, file formats, the console and upgrades from `e96c8f4` |

The fixes of 207, 234 and 258 held, and that of 252 had the hole 262. Another tester tried those of 216, 243, 256, 257 and 262 at e61430f, for only ten minutes, and found nothing.
A third tried those of 215, 255, 259 to 261, 265, 267 and 268, and found bug 270. The exact cases of 267 and 268 were not seen to occur there, and nobody has tried the fixes of 263, 266 and 270.
Of 4,000 runs of the simulator at 2c19e26, half of them on new seeds, one failed: bug 268. None of 1,600 did after the fixes.
The fault suite, with seed 7301 and `--wide` at f309a22, passed ten minutes of faults and 1.7 million operations, and was then stopped. [Its first try](../bugs/test-changes.md) had failed.

## Since the third release

A model that wrote none of the code recorded six nodes in three zones, each its own process, with wall clocks 200 ms apart. The recorder, which uses only public interfaces, was written for the third release. It gained purges,
imports that delete, replace a span or need unchanged keys, counts, cursors, and crashes beside an absent node. It also starts one standby of three processes after another, reads it, kills its nodes and promotes it.
New IDs are N for this release's features and G for sentences of the guarantees that had none. All runs shared a 32-core virtual machine at load averages of 65 to 390, which at times lost half of its CPU to its host.

### Records

| Commit | Seed | Operations | Faults | Promotions | Result |
|---|---|---|---|---|---|
| fb4efa02 | 5400 | 78,843 | 10 | 4 | Passed, once a rule was mended |
| 795ea7c4 | 5401 | 214,018 | 37 | 15 | Passed, once another was. The slowest timed failover took 2.34 s, and a crash beside an absent node 2.75 s from the start |
| 584a12b1 | 5402, with 5 s of history | 197,462 | 23 | 9 | Passed; 2.30 s |
| 2f03bcf9 | 5403, mostly crashes beside an absent node | 203,585 | 20 | 9 | Passed; 1.97 s, and 2.42 s from the start. An `abandon` took 3.79 s to serve |
| d3c22a3c | 5404, on three nodes | 63,579 | 10 | 3 | Passed; 2.01 s, and 3.57 s from the start |

A fault with several steps counts for each. The first two records each failed at first by one operation: a replay that `Update` then threw away. [A second reader](#the-recorders-changed-rules) has judged these changes to the rules.

| Rule | Why it was wrong |
|---|---|
| A run's first read sees what was acknowledged before that read | A replay's values are fetched before its function runs. The rule now counts from the end of the run before |
| Only a call that never committed has a failed attempt | A one-shot's first attempt was read early and failed, and a later one committed the same value. The call must now have been unanswered when the run began |
| Only a first `GetForUpdate` is early | A replay may have one early read among others. The rest must be one snapshot, of which that attempt wrote no key |
| A crash 3.6 s or more after another node's death makes the range wait | A seal may be made after 4 s. The crash now comes at 3 s, and new faults require service after a stop, or 10 s after a death |

The checker caught 44 of 45 corruptions of the second record, and 40 of 41 of the last. One changed a purge's count of spared rows, which is not judged. The other gave a replay the early read that is now allowed.
Aimed at an import and at a first run, both are caught, and so are all 41 of the last record.

### The fault suite and the simulator

| Run | Commit | Result |
|---|---|---|
| Faults, seed 5411, `--wide --harsh`, 8 min | 795ea7c4 | No violation in 283,326 operations and 163 faults. **Failed** on time: after `crash-beside-stopped` the old rate took 11.2 s to return, and may take 5 |
| The same seed with that fault alone, five times | 2f03bcf9 | Passed; the old rate was back at once |
| Faults, seed 5412, `--wide --continuous --moves 50`, 6 min | 584a12b1 | Passed: 545,027 operations and 138 faults. The slowest of five failovers took 2.12 s |
| Simulator, 200 new seeds | 795ea7c4 | **Six ran out of their three minutes.** Each was still running, on about 3% of a core. They passed twice each on the same program with more CPU |
| Simulator, 2,000 more, from all four families | 10c13deb, 584a12b1, 2f03bcf9 | Passed. 800 ran on the last |
| The rules alone, 3,000 new seeds | 584a12b1 | Passed |
| The standby under faults, 56 new seeds | 584a12b1, 2f03bcf9 | **Four failed,** since [the test lacked its operator](../bugs/test-changes.md). With it, those passed, and 112 of 113 more. **Seed 540208 failed once in nine runs:** see below |

The slow return was probably starvation, but that is not proved. It ran at a low priority on seven shared cores, at a load average of 250, and did a third of the other run's work in a round. The nodes' logs show requests
slowing only about 6 s after the node was back, on all five nodes. No whole `--harsh` run has passed on this code.

In seed 540208, one replica of the cluster's own tables had six old versions that another lacked. That range had merged, and kept more history in its left half. The simulator collects a whole replica at its deepest horizon before
it compares, and all six lay in the right half, below that half's horizon. So they are very likely garbage that one store's compactions had dropped, and the check is at fault. [The check has since been mended](../bugs/541-merged-replicas-seemed-to-differ.md).

### Verdicts

"Held" means in those records and runs, the last of them at d3c22a3c. It says nothing of scenes that they do not set.

| Verdict | Promises |
|---|---|
| Held | Durability through crashes (P1.1, P1.3). Serializability and early reads (P2.1 to P2.5). The past (P3). Exactly once (P4). Fresh reads (P5, G6). Imports (P6.1 to P6.5, G4). Restores (P7.1 to P7.5). No partial answers (P8). Empty disks, restarts and waits (P9.1, P9.3, P9.4, G2). Recovery (R1 to R5, R8). Feeds (F1 to F3). Bulk changes (N1, N8). Counters (N12). A feed's parts (N14), without a stop inside an import. A standby's reads and promotion (N10). Repeats under a short history (G5). Exit codes of data commands (C1) |
| Held in the part that was tried | Power loss (P1.2) and full disks (P10.5), on simulated disks. No starving (P2.6), with 48 callers. Own writes (P2.7). Lost history (P7.6, N3), after all disks went back. Joined links (P7.8). Memory (P10.2), without overload. Rebuilds (R6), adopted jobs (R7) and slow nodes (N5), untimed. Damage (N6), without the scrubber. Fingerprints (C2). HTTP and gRPC (C3). The thin clients (N7), under the ledger's checker. Counts (N13) |
| Broken at 795ea7c4 in other testers' aimed scenes. The fixes have tests, but these runs do not aim at them | One old disk loses no write (P9.2, G1): 590. A replica keeps its live rows (P1.1, N2): 570. No compaction uncovers an import's row (P6): 580. A promoted standby is exactly its time, to a transaction that began on the primary, and in its backups (N2): 520, 524. A revoked certificate stays refused (N4, N16): 521 |
| In doubt | The old rate returns after a fault (P10.1): held in two runs of three, as above |
| Not judged | Bad files (P6.6), exports among tombstones (P7.7), overload (the rest of P10.1, P10.3, P10.4), the runbook (R9, N17), upgrades (U), mixing (M1), security (S, the rest of N4), `status` (C4), size (Z), purge schedules (N9), IDs and cursors after a promotion (N11), comparing replicas (N15), returns (N18), G3, G7 to G10 |

## After the changes to elections, locks and tiers

Another model that wrote none of the code used the same recorder, on six nodes in three zones. All runs shared a 32-core virtual machine at load averages of about 60 to 125. The records and the fault suite had seven of its cores, but not to themselves.
The recorder gained bad input files, reverts of up to 21,000 rows, cursors and own IDs after a promotion, a clean restart beside a dead node, a second `init`, and `range check` after the faults.

### The recorder's changed rules

| Rule | Verdict |
|---|---|
| A later run's first read is fresh as of the end of the run before | Right. That is still later than the call of `Update` |
| A call that commits may have had a failed attempt | Right, since it must have been unanswered at the time |
| A replay may have one early read | Right, but looser than the manual: a record does not show which key was the hottest, or whether a later run was a replay. It never excuses a run that committed or returned |
| The crash beside a dead node comes at 3 s | Right. No record has one between 4 and 10 s after the death |

### Each run

| Run | Commit | Operations | Faults | Result |
|---|---|---|---|---|
| Record, seed 8100, four kinds of fault | 04931190 | 137,872 | 8 | Passed |
| Record, seed 8101, all 29 kinds, with 5 s of history | 04931190 | 373,694 | 41 | No wrong answer. **Failed** on time: four probes waited up to 8.01 s, and may wait 5 |
| Record, seed 8102, all kinds | d6bce6b1 | 511,097 | 50 | Passed, with 17 promotions. The slowest timed failover took 2.19 s, and a crash beside a stopped node 3.41 s from the start |
| Record, seed 8103, mostly stops, after the fix of 751 | a1d66aba | 169,881 | 18 | Passed; 2.31 s after a crash beside a stopped node. An old disk beside an absent node, which has no limit, cost 9.17 s |
| Fault suite, seed 8111, `--wide --harsh`, 5 min | d6bce6b1 | 897,182 | 116 | Passed. The slower of two failovers took 1.98 s, and the old rate was back at once in all 22 checks |
| Simulator, 2,000 new seeds with `-tags invariants`: 1,000 from 810,001, 500 from 1,810,001, and 250 each from 2,810,001 and 3,810,001 | d6bce6b1 | | | Passed |

In seed 8101 a node was killed within about 0.1 s of another's return from a crash, and ranges that the two shared waited until it was back. By the logs' times, it cannot have vouched for the returned node.
[The guarantees](../../docs/reference/guarantees.md) state that wait, but the recorder does not excuse it. Its rule was not changed, and the seed was not run again.
The checker caught all 45 corruptions of that record. None of those aims at the new scenes.

### Verdicts at d6bce6b1

"Held" means in seeds 8102 and 8111 and the simulator. Bug [820](../bugs/820-candidate-counted-a-handoffs-vote.md), which could lose a committed write, was in 04931190, and **neither record of that commit showed it.** A review found it, and d6bce6b1 has the fix.

| Verdict | Promises |
|---|---|
| Held, and not judged last time | Bad files (P6.6), 116 times. A clean restart beside a dead node (G3), twice. Times just after a promoted standby's are refused (N19), 17 times |
| Held | P1.1, P1.3, P2.1 to P2.5, P3, P4, P5, P6.1 to P6.5, P7.1 to P7.5, P8, P9.1, P9.2, P9.4, R1 to R5, R8, F1 to F3, C1, N1 (now with reverts), N2, N8, N10, N12, G2, G4, G6 |
| Held in the part that was tried | After a promotion, the primary's cursors are refused (N11) and `txn status` says from when it knows (G10); no standby had own IDs. A second `init` is refused (M1). `revert` (R9). `range check` raises no false alarm (N15). The old rate returns (P10.1), without overload. One old disk (G1). As last time: P1.2, P2.6, P2.7, P7.6, P7.8, P10.2, P10.5, R6, R7, N3, N5, N6, N13, N14, C2, C3. Repeats under a short history (G5) were recorded only at 04931190 |
| Broken in others' aimed scenes, though not in these runs | A crash beside a stopped node goes on (P9.3): [751](../bugs/751-stop-ended-before-its-seals.md), since fixed, and [693](../bugs/693-crash-in-a-change-of-voters.md), a known issue. A repeat after a partial recovery (P4.4, R9): [870](../bugs/870-partial-recovery-acknowledged-a-lost-repeat.md), since fixed. A resent commit that is older than `history` could run again (P4.1, P4.3): [689](../bugs/689-conflict-in-place-of-lost-history.md), since fixed. The other [known issues](../../docs/reference/known-issues.md) limit R1, P2.6 and F2, and were not run again |
| Not judged | P7.7, P10.3, P10.4, U, S, Z, C4, N4, N7, N9, N16 to N18, G7 to G9. Nor these new ones: renewed locks outlast a failover (N20), imports pass a stranded transaction (N21), outcomes after `recover --whole` (N22), the rate of copies (N23), a swamped program's refusals (N24) |

## With scenes for the remaining promises

A third model that wrote none of the code, but for the fix of 1040 below, used the same recorder with no rule changed. It added a scene on real processes for nearly each promise that had no verdict.
Records, scenes and the fault suite shared eight cores of a 32-core virtual machine, at load averages of about 45 to 170.

### Records and suites

| Run | Commit | Operations | Faults | Result |
|---|---|---|---|---|
| Record, seed 10401, all 29 kinds | 14d0b95b | 530,488 | 45 | No wrong answer. **Failed** on time: two probes waited 8.6 s, and may wait 5. The checker caught all 45 corruptions of it |
| Record, seed 10402 | 86ce4cd7 | 455,600 | 44 | Passed, with 16 promotions. The slowest timed failover took 2.31 s |
| Record, seed 10403 | 02eec42c | 339,941 | 31 | Passed, with 12; 2.42 s |
| Record, seed 10404, of only two minutes | a9c1d61a | 172,594 | 16 | Passed, with 5; 2.67 s |
| Fault suite, seed 10411, `--wide --harsh`, 6 min | 7b96dcf1 with the fix of 1040 | 1,400,103 | 144 | Passed. The slowest of three failovers took 2.66 s, and the old rate was back at once in all 20 checks |
| The project's tests of the thin clients, access, released programs, fixtures and the runbook | 14d0b95b | | | Passed |
| Its three tests of the rate after overload | 1a2afc03 | | | Passed |

Both waits of seed 10401 came when a node was killed 0.3 to 0.6 s before another, which had crashed, served again. [The guarantees](../../docs/reference/guarantees.md#p9-old-and-empty-disks) let such ranges wait, but the recorder does not, as with seed 8101.
Six times in the four records, `status` took 15 to 16 s to turn healthy, mostly while a restarted node had a replica in doubt. The last check's records have no such wait of over 15 s. No promise limits that time, and its cause was not found.

### Scenes

| Promise | Verdict | Last commit | What was seen |
|---|---|---|---|
| Roles, remits, authors, expiry and revocation (S2, N4, N16) | Held | 86ce4cd7 | 24 commands under each role, and 17 calls at a remit's edges. A node that was down refused a revoked certificate too. Standbys and the 90 days of events were not tried |
| Listening, other sites, the blob directory, encryption, racing puts (S1, S3 to S5) | Held | 86ce4cd7 | The blob server was killed six times, but lost no power |
| Upgrades (U1 to U3) | Held | 86ce4cd7 | From 72cf4eef a node at a time, with commits, two held imports, a schedule and a feed. No call failed |
| `status` (C4) | Held | 86ce4cd7 | For a silent node, a missing replica, an unserved range, one clock, all clocks, a certificate and a schedule. The other problems were not caused |
| Purge schedules (N9) | Held | 86ce4cd7 | No row went early after a jump of 10 minutes, and a recovery suspended the schedule |
| `recover --whole` gives a real state (N17) | Held | 14d0b95b | 2,637 commits kept and 800 undone, each by its timestamp |
| Repeats after `recover`, with either choice (N22, N25) | Held | 86ce4cd7 | Of about 7,000 in each run, none applied twice. Another tester had broken N25 after a restore: [1010](../bugs/1010-restored-outcomes-had-no-receipts.md), since fixed |
| A node that returns gets only what it missed (N18) | **Broken** at 14d0b95b; held since 243d811b | 86ce4cd7 | [1040](../bugs/1040-awaited-node-given-up-as-it-returned.md): 128 MB moved, and now 1.6 |
| Copies keep to `repair_rate` (N23) | Held | 86ce4cd7 | Three senders at 2 MiB/s sent 4.6 together. Loaded nodes were not tried |
| A large node is awaited (N26), and so is a zone's last (N29) | Held | 86ce4cd7 | Each kept all its replicas past `dead_after` |
| Incrementals pass a full backup (N27) | Held | 86ce4cd7 | A 5 s schedule went on beside a full backup of about 30 s |
| Renewed locks (N20) | Held | 86ce4cd7 | The fourth run committed, across a split and across a failover. Merges were not tried |
| Imports pass a stranded transaction (N21) | Held | 86ce4cd7 | In the stranded key's own range |
| A hot key's queue (G7) | Held | 86ce4cd7 | In three failovers, 48 callers waited under a second longer than a quiet key |
| A sound disk is never called old (G9) | Held | 86ce4cd7 | 20 crashes of one to three nodes |
| Asked ranges elect first (G8) | Held | 7b96dcf1 with the fix | 40 served after 1.83 s, when 265 of 5,968 had elected |
| Begun transactions and bulk work under overload (P10.3); a swamped program (N24) | Held | The same | No begun transaction failed beside 3.1 million refusals. An import and a backup ended beside 4,000 callers of nodes on one core |
| Exports skip no row among tombstones (P7.7) | Held | The same | All 247 among 2 million deletions, in a full backup and an incremental |
| Their 64 MiB (P7.7) | Not judged | 1a2afc03 | `BenchmarkExportMemory` grew by 72 and 70 MiB on eight cores, where the manual has 60 and 51 on four. It counts more than those buffers. A try on four threads ran out of its two minutes |
| Nothing is resent for being slow (P10.4) | Held in 17 uploads of 18 | 86ce4cd7 | At 100 kB/s. **One, at 14d0b95b, was sent three times,** on a crowded machine, and its cause is unknown. Moving the lease gave two or three copies, and pausing the holder for 1.2 s gave four |

These scenes failed by their own fault, and are not counted above:

| Scene | Cause |
|---|---|
| The first runs of roles, storage and `status` | A bucket's name was too short, a feed began before the cluster, and a merge had only one range |
| The first run of `recover --whole` | It misread the plan, and expected a suspended schedule though only the range of own IDs was recovered |
| Two later runs of it, at 14d0b95b and 86ce4cd7 | No row was wrong, but the scene demands that some commit is kept. A range with one write or none had put the whole time before all traffic |

### Verdicts of the records

These are at 86ce4cd7. The shorter records at 02eec42c and a9c1d61a broke no rule either, but reach fewer kinds of fault.

| Verdict | Promises |
|---|---|
| Held | P1.1, P1.3, P2.1 to P2.5, P3, P4, P5, P6, P7.1 to P7.4, P8, P9.1 to P9.3, R1 to R5, R8, F1 to F3, C1, N1, N2, N8, N10, N12, N19, G3, G4, G6. A read has every acknowledged add (N28) |
| Held at 14d0b95b | The wait after a crash beside a dead node (P9.4, G2). By the project's tests alone, the thin clients (N7) and the runbook (R9) |
| Held in the part that was tried | P2.6, P2.7, P7.8, R6, R7, M1, C2, C3, N11, N13 to N15, G1, G10. By the fault suite, at its commit: P7.5, P7.6, P10.1, P10.5, N3, N5, N6, G5 |
| Broken in others' scenes, though not in these runs | Bounded memory (P10.2), on a node of 1 GiB: [950](../bugs/950-catching-up-in-1-gib.md). The [known issues](../../docs/reference/known-issues.md) limit P9.3, R1, R6, F2 and C4, and were not run again |
| Not judged, since one machine cannot | The fleet's size (Z1, Z2), real losses of power (P1.2, the rest of S5), a machine resumed from an image (the rest of G9), and a host that starves one node (N30) |

## At 3d9c699c and f25a05fb

Tests grow beside the code, and so can share its blind spots. So a model that wrote none of the code took the promises from the manual, and judged them from outside, with every node its own process.

**At 3d9c699c and f25a05fb no run lost a write, and no call returned a wrong answer within the assumptions.** The later commit only stops some needless fetches.
Three of their four records [failed](#what-failed) on time, and one of those also on what a discarded run of `Update` saw. The known issues break five promises of time or progress, and were not run again here.

### How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits. Six nodes in three zones, with wall clocks 200 ms apart, meet 29 kinds of fault and about 300 lease moves a second in bursts, beside imports, backups, restores, feeds and standbys. The recorder uses only public interfaces, and is not part of the project |
| Scene | A small cluster that is led into one situation with a known answer. Scenes belong to the recorder |
| Suite | [The fault suite](../../test/README.md#faults-on-real-processes), with `--wide --harsh` and with `--apart` |
| Tests | The project's own, where nothing independent exists |

"Held" means in those runs. It says nothing of situations that they do not reach: aimed scenes and reviews have found most bugs, and random records few.

### Verdicts

The IDs P1 to P10 are parts of [the guarantees](../../docs/reference/guarantees.md). R is recovery, F feeds, U upgrades, M mixing clusters, S security, C commands and clients, Z size, N this release's features, and G other sentences of the guarantees.

| ID | Promise | Verdict | Commit | By, and what was left out |
|---|---|---|---|---|
| P1.1, P1.3 | A write survives crashes, of a minority or of all | Held | 3d9c699c, f25a05fb | Record |
| P1.2 | It survives a loss of power | Held | 3d9c699c, f25a05fb | Scene of 12 [simulated losses](#what-the-scenes-can-tell), six of all nodes, with 5,933 commits. No real one |
| P2.1 to P2.3 | Serializable, whatever the clocks; each run sees one state | Held | 3d9c699c, f25a05fb | Record. [One discarded run](#what-failed) failed the checker, and is excused only by a reading |
| P2.4, P2.5 | Only `Update` reads early, and nothing leaves it too soon | Held | 3d9c699c, f25a05fb | Record |
| P2.6 | No deadlock or starving | Held | 3d9c699c, f25a05fb | Record, with 48 callers. Not throughput. See G7 |
| P2.7 | A transaction sees its own writes | Held | 3d9c699c, f25a05fb | Record. Not the limits on sizes |
| P3.1 to P3.3 | No write beneath a read; the past never changes; `history` is kept | Held | 3d9c699c | Record |
| P4.1 to P4.6 | Exactly once: commits, outcomes, errors, own IDs, scans, restored outcomes | Held | 3d9c699c, f25a05fb | Record |
| P5.1 to P5.3, G6 | Reads, `now` and a backup's end are fresh | Held | 3d9c699c, f25a05fb | Record. One machine's monotonic clocks have one rate |
| P6.1 to P6.6 | An import is whole or absent, and an aborted one is in no restore | Held | 3d9c699c, f25a05fb | Record |
| P7.1 to P7.4 | Restores and queries of a backup are exact, at every covered time | Held | 3d9c699c, f25a05fb | Record. Not on Amazon's S3 |
| P7.5, P7.6 | A chain holds its history, and never passes over a loss | Held | 3d9c699c | Suite. Not for seven days |
| P7.7 | Exports skip no row among tombstones, within 64 MiB | Held | 3d9c699c | Scenes. A node's live heap grew by 49 MiB |
| P7.8 | A schedule's links leave no gap, and are joined | Held | 3d9c699c, f25a05fb | Record. The interval only as in N27 |
| P8.1 to P8.4 | No partial answer from a partition, damaged chain, job or scan | Held | 3d9c699c, f25a05fb | Record |
| P9.1, P9.2, G1 | An empty, damaged or old disk costs no write | Held | 3d9c699c | Record, suite |
| P9.3 | Restarts, and a crash beside an absent node, need no operator | **Broken** by a [known issue](../../docs/reference/known-issues.md): a crash in a change of voters | 3d9c699c | It held in the records: 2.55 s at worst, of 5 |
| P9.4, G2 | Otherwise the range waits, `status` names the node, and `abandon` goes on | Held | 3d9c699c, f25a05fb | Record. [One key of another range waited too](#what-failed) |
| P10.1 | The old rate returns | Held | 3d9c699c | Suite, after each fault. After overload only as in N24 |
| P10.2 | Memory is bounded | Held | 3d9c699c | Suite, without overload |
| P10.3, N24 | Begun and bulk work ends under overload; a swamped program is refused, and recovers | Held | 3d9c699c | Scenes |
| P10.4 | Nothing is resent for being slow | **Broken** by a known issue: an import's rows after a lease move | f25a05fb | It held at 3d9c699c in a scene of six uploads at 100 kB/s. The last check's one resent upload is still unexplained |
| P10.5 | A full disk refuses writes | Held | 3d9c699c | Suite, on simulated disks |
| R1 | A lost holder's ranges serve within 3 s | **Broken** by a known issue: thousands of leases on few cores | 3d9c699c | It held in the records and the suite: 2.54 s at worst |
| R2 to R4 | Health returns; calls progress; moves and restarts fail none | Held | 3d9c699c | Record, suite |
| R5 | A follower that missed entries stands in at once | Held, but for a restarted one that nobody has vouched for | 3d9c699c, f25a05fb | Record, which [failed on that wait](#what-failed). The guarantees allow it |
| R6, R7 | Replicas are rebuilt, and jobs adopted | Held | 3d9c699c, f25a05fb | Record, untimed |
| R8 | A node with a bad clock stops serving | Held | 3d9c699c, f25a05fb | Record |
| R9 | The runbook's steps work | Held | 3d9c699c | Tests; scenes of `recover` |
| F1, F3, N3, N14 | Feeds, parts and cursors give each version once, or refuse lost history | Held | 3d9c699c | Record, suite; scene that stops inside an import of 350,000 rows |
| F2 | A feed goes on, and resumes | **Broken** by a known issue: a needless refusal after two disks' faults | 3d9c699c | It held in the records |
| U1 to U3 | Upgrades from 72cf4eef; all released stores and chains open | Held | 3d9c699c | Scene with 10,235 commits, two held imports, a schedule and a feed; tests of the fixtures |
| M1 | No second cluster is founded | Held | 3d9c699c, f25a05fb | Record. Not mixed lists of addresses |
| S1 to S5 | Listening, roles, other sites, encryption; the blob server's syncs and races | Held | 3d9c699c | Scenes, with six simulated losses of the blob server's power |
| C1 to C3 | Exit codes, times and fingerprints; HTTP and gRPC | Held | 3d9c699c | Record, suite |
| C4 | `status` exits 1 for each problem | Held | 3d9c699c | Scenes. Not a full or faulty disk, a cut link, or a damaged or old chain |
| Z1, Z2 | 120 nodes, and nothing in the way of 1,000 | **Not judged** | | One machine cannot. See [the fleet](fleet-earlier-runs.md) |
| N1, N8 | Deletions, purges, replacements and reverts are atomic, and spare newer rows | Held | 3d9c699c, f25a05fb | Record |
| N2, N10, N19 | A standby shows the primary's states, and is promoted exactly | Held | 3d9c699c, f25a05fb | Record, with 35 promotions |
| N4, N16 | Remits, authors, expiry and revocation, also on a standby | Held | 3d9c699c | Scenes. Not the 90 days of events |
| N5, N6 | Slow nodes, lost zones and damage are outlasted | Held | 3d9c699c | Suite. Not the scrubber's week |
| N7 | Python, Java and TypeScript have the same guarantees | Held | 3d9c699c | Tests |
| N9 | A purge schedule deletes only old rows, and stops after a recovery | Held | 3d9c699c | Scenes |
| N11, G10 | Own IDs, cursors and `txn status` after a promotion | Held | 3d9c699c | Record, scene |
| N12, N13, N28 | Counters lose no add; counts see one snapshot | Held | 3d9c699c, f25a05fb | Record |
| N15 | `range check` finds a replica that differs | Held | 3d9c699c | Scene. No restore was altered |
| N17, N22, N25 | `recover --whole` gives a real state, and no repeat applies twice | Held | 3d9c699c | Scenes, with 17,583 repeats |
| N18, N23, N26, N29 | A returning node gets what it missed; copies are paced; nodes and zones are awaited | Held | 3d9c699c | Scenes. Not the pace under load |
| N20, N21 | Renewed locks outlast a failover; imports pass a stranded transaction | Held | 3d9c699c | Scenes |
| N27 | Incrementals pass a full backup | Held | 3d9c699c | Scene: links of a 5 s schedule were 4 s apart at most |
| N30 | A node that its host starves gives up its leases | Held | 3d9c699c | Scene with made-up CPU times: none left after 5 s |
| N31 | An odd replica leaves the lease to others | **Broken** at 53d9e241; held | 3d9c699c, f25a05fb | Scene with a merge, a restart and six failovers: 21,182 reads right |
| N32 | A node that is catching up takes no lease | Held | 3d9c699c | Scene. No read took over 11 ms |
| N33 | `status` is unhealthy while a range can leave a shared zone | Held | 3d9c699c | Scene |
| N34 | A compaction's new files do not fill a disk | Held | 3d9c699c | The drill `zone-lost-crowded --full-size` |
| N35 | Only gRPC's `Feed` takes a cursor, and an old node refuses it | Held | 3d9c699c, f25a05fb | Scene |
| N36 | A standby goes on through crashes | Held | 3d9c699c, f25a05fb | Scene, with 14 of all its nodes |
| N37 | An only voter's old disk is found out as its cluster grows | Held | 3d9c699c | Scene. The range of two replicas then served nothing, six times of six |
| N38 | A stalled node holds up a client's other calls for only tens of milliseconds | Held | 3d9c699c | Scene. Their p99 was 68 ms, and the longest 149 |
| G3, G4 | A clean restart beside a dead node goes on; a committing import's keys are back in 3 s | Held | 3d9c699c, f25a05fb | Record |
| G5 | A repeat returns its gets whatever the `history` | Held | 3d9c699c | Record, with 5 s of history |
| G7 | A hot key's queue waits little longer than the change of holder | **Broken** by a known issue: slow commits beside constant lease moves | 3d9c699c | It held in a scene of three failovers, within 0.04 s of a quiet key |
| G8 | Ranges that are asked for elect first | Held | 3d9c699c | Scene |
| G9 | A sound disk is never called old; a resumed machine stops | Held | 3d9c699c | Scenes. The image was a paused process, with its peers in reach |

### Where the manual promises less

No promise above was weakened to match. This is from the differences in the guarantees, the limits and the known issues, the changelog, and a search of the other pages' differences.

| Than at | Now | Kind |
|---|---|---|
| Both 98fbc3ee and 72cf4eef | All promises assume sound memory. A wrong replica answers wrongly while it has the lease | A new assumption. The program does better than before |
| Both | A resumed machine, an only replica, an `abandon` beside an old disk and clocks that stay ahead are said to lose data, and a late repeat to apply twice | [Plainer words](caveats.md) for the same limits |
| Both | A hot key can wait tens of seconds while its lease keeps moving. A lease move can send an import's rows twice | New known issues |
| 98fbc3ee | A crash in a change of voters also waits beside a node that is only just back | A wider known issue |
| 98fbc3ee | Going on after a crash beside a dead node needs two running nodes outside the range, and not only a cluster of six. Beside a dead zone, the disk must not be old or empty | Conditions that the guarantees and the runbook had left out |
| 98fbc3ee | gRPC's `Changes` takes no cursor or part; `Feed` does. `range transfer-lease` to a node that is catching up can be refused | Changes to the program |
| 72cf4eef | A feed that resumes from a stored `resolved` time is no longer refused after all disks were put back. Only a cursor is | **Less protection for a consumer that is not changed.** The changelog has the step |
| 72cf4eef | Two old disks, a chain lost with its cluster, and the disk of a cluster of one were known issues, and are assumptions | The same losses, no longer counted as bugs |
| 72cf4eef | A plain `Get` in `Update` may be early, and a run that read early may see other keys | A change to the program. Such a run still neither commits nor returns too soon |
| 72cf4eef | A large or drained node is awaited for up to five hours, where any was rebuilt after five minutes | The same. Its ranges have two replicas for longer |
| 72cf4eef | A node that was sealed out needs leave to return. A restore's target refuses reads. A large `revert` needs the role `admin` | The same |

Four known issues of 98fbc3ee are gone, and so is its exception to P9 for a range's second replica.

### Every run

All had ten cores of a shared 32-core virtual machine, with scenes or tests beside them. The load average was about 20 to 90. No rule of the recorder was changed, and no seed was run twice.

| Run | Commit | Operations | Faults | Result |
|---|---|---|---|---|
| Record, seed 12201 | bacae338 | 540,360 | 53 | Passed. The slowest timed failover took 2.78 s |
| Record, seed 12202, with 5 s of history | 53d9e241 | 499,747 | 57 | No wrong answer. **Failed** on time, by one call. The checker caught all 45 corruptions of this record |
| Record, seed 12203 | 3d9c699c | 574,398 | 54 | Passed; 2.54 s |
| Record, seed 12204, with 5 s of history | 3d9c699c | 568,774 | 57 | No wrong answer. **Failed** on time, by two calls |
| Suite, seed 12211, `--wide --harsh`, 8 min | 3d9c699c | 2,418,254 | 192 | Passed; 2.31 s. The old rate was back at once in all 31 checks |
| Suite, seed 12212, `--apart`, 8 min | 3d9c699c | 2,692,455 | 68 | Passed; 2.34 s. The old rate was back within 1.6 s in all 70 |
| Record, seed 12205 | f25a05fb | 569,957 | 59 | **Failed** on time by one call, and on one discarded run |
| Record, seed 12206, with imports of up to 60,000 rows | f25a05fb | 341,330 | 33 | No wrong answer. **Failed** on time, by one call |
| Six scenes again: power, upgrades, N14, N31, N32 and N36 | f25a05fb | | | Passed |
| 15 runs of the 11 new scenes | bacae338 | | | 13 passed, and two **failed** to set up |
| 11 runs of scenes | 53d9e241 | | | Nine passed, and two **failed** |
| 31 scenes, and the drill of N34 | 3d9c699c | | | Passed |
| Tests of the runbook, the fixtures and the thin clients | 3d9c699c | | | Passed |

One change came after all of these: [a change to the Go client's batches was undone](../bugs/1131-lease-moves-fail-a-hot-keys-commits.md), which leaves those two files as they were before it. That is d642c529. Its author ran the recorder on it, unchanged: seed 12207 passed, with 323,311 operations and 39 faults.

The simulator passed 5,000 new seeds, half at 3d9c699c and half at f25a05fb: 70001 to 72000, 1070001 to 1071000, 2170001 to 2171400 and 3070001 to 3070600.

#### What failed

| Run | What happened |
|---|---|
| Seeds 12202 and 12204 | A write waited 8.3 and 8.5 s, where the recorder allows 5. A node was killed about 0.3 s before another, which had crashed, served again. [The guarantees](../../docs/reference/guarantees.md#p9-old-and-empty-disks) let their ranges wait. The last two checks met the same |
| Seeds 12205 and 12206 | A write waited 8.4 and 8.1 s, after the same kind of fault. These nodes' logs were not read |
| Seed 12205 | A replay saw one commit but not another, and no timestamp has that state. The two shared no key and had the same timestamp, and the second was not yet acknowledged. The run was thrown away, and the next saw both. P2 allows that of an early read, but the checker excuses only those of attempts that may have failed. The record cannot show that the first commit was still pending when it was fetched. A second reader agrees that the state is that of a serial order, and so no wrong answer |
| Seed 12204 | A get waited 15 s though its range was not among those that awaited a dead node. A transaction had written its key, and was to be decided by a range that did. The get then gave that commit's value. That is by design, and the guarantees now say so |
| The odd replica, at 53d9e241 | **Ten gets gave the altered value after the finding,** when a merge gave its keys to a range that its node held. Another trial had just found that, and 593b4e9d fixes it. Without the merge, the scene had passed |
| `recover --whole`, at 53d9e241 | No row was wrong, but the scene demands that some commit is kept. An idle range of the cluster's own tables put the whole time before all 6,320. The scene now writes there too |
| Two new scenes, at bacae338 | One founded a cluster beside another's stores, and one upgraded a cluster in its first second. The program rightly refused both |

### What the scenes can tell

Twelve scenes are new. To see that they can fail, these were also run where they should.

| Scene | Control | Result |
|---|---|---|
| Loss of power. An overlay on Go's `os` and `syscall` saves each file's bytes and each directory's names as they are synced, and a loss keeps only those | The logs' syncs do nothing | A write is lost |
| Odd replica. A proxy changes one value on its way to one node | That node has the lease before any comparison | It serves the wrong value |
| N32 | 98fbc3ee | A read waits 2.5 s. With 90,000 large rows in place of 4.5 million small ones, the scene had passed there |
| N33 | 98fbc3ee | `status` is healthy 111 times |
| N36 | 98fbc3ee | The standby stops after six crashes |
| N37 | 98fbc3ee | An acknowledged write is not found, six times of six |

The first scene of exports' memory sampled only while the node was idle, and saw 5 MiB. It now samples throughout.

## Up to fcdabc8f, with stamps and fences

**No run lost an acknowledged write or gave a wrong answer.** One promise of time was missed, by a known issue. This check is narrower than the one before: it ran none of that one's scenes, so much is not judged.

### How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits. Six nodes in three zones, with TLS and wall clocks 200 ms apart, meet 40 kinds of fault and bursts of 100 to 180 lease moves a second, beside imports, backups, restores, feeds and a standby. The recorder calls only public interfaces, and is not part of the project |
| Switch | At the end of a record, a new standby takes over by `--switch` while clients write to both clusters, and a node of either is killed |
| Suite | [The fault suite](../../test/README.md#faults-on-real-processes) |

"Held" means in those runs. It says nothing of situations that they do not reach. Bugs 2300 to 2305 were found by aimed scenes and by reading, and none by these runs.

### Verdicts

P1 to P11 are [the guarantees](../../docs/reference/guarantees.md). A star marks what is new or changed since 7f87533c.

| | Promise | Verdict | By, and what was left out |
|---|---|---|---|
| P1 | A write survives crashes, of a minority or of all nodes | Held | Record, suite. Not a loss of power |
| P2 | Transactions are serializable whatever the clocks say, and each run sees one state | Held | Record, suite |
| P2 | Only `Update` reads early, and nothing leaves it too soon | Held | Record. Only one early sum of adds had to be traced |
| P2 | `Update` neither deadlocks nor starves | **Broken** in time | Record: every call ended, but some after 5 s in a healthy cluster |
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

#### Not judged

- **New:** `recover` with `--lost-are-off`; revocation at cut-off nodes; `--ids`; pipes and key templates; names for several nodes; locked buckets; deletions that wait after a stop; the times that a restored cluster refuses; the thin clients' stamps; the 30 minutes for a silent node; long reads and the check of room; the speed of hedged and cold reads.
- **As before:** a loss of power; overload and full disks beyond the suite's faults; exports among millions of tombstones; seven days of held history; Amazon's S3; the runbook; roles, encryption and revocation; purge schedules; placement and slow nodes; events, the console and metrics; Python, Java and TypeScript; earlier releases' stores and chains; every size and speed.

The project's own tests cover most of these. The [known issues](../../docs/reference/known-issues.md) break promises of time and progress in scenes that were not run here.

### The recorder's changed rules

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

### Every run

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

#### What failed

| Run | What happened |
|---|---|
| 7914, 7916, 7918 | 48 callers each locked one of four keys and wrote three. Some waited up to 6.6 s, where the recorder allows 5. That is the known issue of transactions that meet in several hot ranges. In three such bursts 7f87533c made 82 to 94 commits, with waits of up to 5.7 s, and e205ba09 made 67 to 73, with up to 5.2 s. That is one run each of seed 7917, cut off after 36 s, on full cores, and only the second program had the overlay that skews clocks, so it neither shows nor excludes a slowdown |
| 7911 | 156 calls ended early at nodes that had lost the members' lease, which hang up as the manual says. Two imports were rightly refused a time from before a stop |
| 7914 | 14 writes met `span_busy` during large reverts |
| 7915 | 70 HTTP reads sent a stamp to a node of 7f87533c, which refuses that field |
| 7912 | The server's file was replaced by mistake, so restarted nodes ran cbe80e9b beside 520c23f1. A field of the manifest had changed its type between those two unreleased commits, and each took the other's links for damaged. One full backup then raced a link that it could not read, and wrongly told the cluster that writes were lost. No read or restore was wrong, but backups, feeds and outcomes were refused. One `Update` also waited 5.4 s |

### Found on the way

A stop of all nodes now holds collection back for a day. So the suite's rounds with 10 s of history collected nothing after their first `kill-all`, and tested less than before. The suite now sets `ages_confirmed`. The simulator's seeds with a short history do not.

## Up to 597b12e9, with permits, hedged reads and indexes

This check aims at permits, hedged reads, separate runs, backup format 5 and indexes.

**No run lost an acknowledged write or gave a wrong answer.** One sound request was [called invalid](../bugs/2560-late-end-called-invalid.md), which is fixed. The machine was too busy to judge any promise of time.

### How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits and against real time. Six nodes in three zones, with TLS and wall clocks 200 ms apart, are killed, paused, cut off and put back, beside lease moves, imports, backups, restores and feeds. The recorder calls only public interfaces, and is not part of the project |
| Suite | [The fault suite](../../test/README.md#faults-on-real-processes) |
| Seeds | [The simulator](../../test/sim/README.md), on 2,050 new seeds, of which 1,000 have short pauses |

"Held" means in the runs below. It says nothing of situations that they do not reach.

### Verdicts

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
| Recovery | Health returns, and jobs end | Held, but for one seed with two bad replicas of a range, and one void record | Record, suite, seeds |
| Upgrades* | From 7f87533c a node at a time, back, forward again and `upgrade finish` lose nothing | Held | Two records, with faults between the steps. The second has the old command, and ended before the finish |
| Clients | Exit codes and errors; HTTP, gRPC and the stream; counts; authors | **Broken** by bug 2560, now fixed | Record |

#### Not judged

- **Time:** failovers within 3 s, or in 0.1 s with permits; the 5 s of P9; every size and speed.
- **New:** Java's and TypeScript's hedges; Parquet, sinks and locked buckets; callers' rates and priorities; `lease_zones`; five replicas with old disks; direct reads; the Helm chart; weekly merges.
- **Judged by the last check, and not again:** the refusals by stamps, the members' lease, and a standby's switch and fence.
- **As before:** `recover`; a loss of power; overload; exports among millions of tombstones; seven days of held history; Amazon's S3; the runbook; roles, encryption and revocation; purge schedules; placement; events and the console; earlier releases' stores and chains.

The project's own tests cover most of these. The simulator's seeds never copy a sheet.

### What the recorder gained

| | |
|---|---|
| Short faults | The holder of a hot key or an import, or two nodes, pause or are cut off for 20 to 300 ms, again and again. Cuts go one way or both. Some come with lease moves or a kill |
| Order of reads | No read of the present shows an older state than one that had returned before it began. One key of a commit counts for all |
| Sheets | Only a restore under the backup's own keys copies them. So a second cluster gets one after the other, amid its own kills, pauses, splits and merges, and is scanned each time |
| Tighter rules | An early sum's snapshot lies below each add that is used. A queue excuses a failure only within 60 ms of the deadline. A revert of over 4 MiB is never read early. **Still loose:** a flipped bit excuses its node's early failures even without a new life |

It caught all 80 corruptions of one record. It also failed a build whose holders serve without permits, with nine violations in 40 s.

### Every run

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

#### What failed

| Run | What happened |
|---|---|
| Seed 1080002 | One range stayed unhealthy for a minute. Its first replica had a bad block, the simulator ordered a new copy for the second, and the third was behind the cut log. So none could send a copy until the bad block was taken away. That is two bad replicas, which the assumptions leave out. The record was right, and the simulator is unchanged |
| 7924 | 254 HTTP feeds sent `unproven` to a node of 7f87533c, which refuses that field. No other rule failed |
| 7930 | A held import failed after a stop of all nodes, as the manual says. The recorder expected another code. No other rule failed |
| 7926 | After a partition, the nodes lost touch with each other for good, and the recorder ran out of file descriptors, so nothing was checked. Its proxies searched all nodes' descriptors for each new connection, and probably starved. That is not proved. It did not recur in 7929, with the same proxies and such partitions |

## Up to 217e5460, with recoveries, rejoins and served backups

This check aims at `recover run`, rejoining, `backup serve`, `wait`, assumed adds and lookups.

**No run gave a wrong answer, or lost a write that it was promised to keep.** Three bugs stopped progress. The same model fixed them, and nobody else has read those fixes:

- [2921](../bugs/2921-recovered-rows-wait-for-their-writers.md): after `recover run`, keys with an index stayed unserved for as long as clients wrote.
- [2922](../bugs/2922-part-whose-anchor-follows.md): a rejoin stood still for good after all nodes were killed.
- [2920](../bugs/2920-standby-was-never-compared.md): a standby's replicas were never compared.

### How they were judged

The recorder calls only public interfaces, and is not part of the project. It notes every call of every client, with its start, end and answer. Nodes have TLS, and wall clocks 200 ms apart.

| Load | What happens | Held against |
|---|---|---|
| Usual | Six nodes in three zones are killed, paused for 20 ms to seconds, cut off and put back, beside lease moves, imports, backups, restores, feeds, waits, a standby and three served backups | A replay of the commits, and real time across clients |
| Recover | Two of five to seven nodes are killed, paused or only cut off, again and again. Survivors are killed and paused amid the command, which is also cut short | The history that is left, and what the command printed |
| Rejoin | Two clusters trade places by switch, takeover, `--unfenced` and drill. Clients call both. Nodes are killed amid each step, at times all of them | The history that is left at both, and the writes that were saved |
| Room | 32 callers read two hot keys early, read other keys and add to counters. The counters are filled or spoilt several times a second | The replay. A run that is thrown away must have seen a state in which all adds of its chain succeed |

"Held" means in the runs below. It says nothing of situations that they do not reach.

### Verdicts

P1 to P12 are [the guarantees](../../docs/reference/guarantees.md).

| | Promise | Verdict | What was left out |
|---|---|---|---|
| P1 | A write survives crashes, of a minority or of all nodes | Held | A loss of power |
| P2 | Transactions are serializable, and no row or add is lost or repeated while leases move | Held | |
| P2 | Every run sees one state, also beside assumed adds and in retries from `Begin` | Held | |
| P2 | `Update` neither deadlocks nor starves | Not judged | Every call ended. The slowest waited 11 s in a healthy cluster |
| P3 | No write lands beneath a read, and the past never changes | Held | |
| P4 | A commit applies once, and its outcome can be learned; own IDs; scans; feeds | Held, also across recoveries and rejoins | |
| P4 | `wait` gives a key's next version, misses none, and never goes on from a lost one | Held, in Go and over HTTP | It may take 25 s |
| P5 | Reads are fresh, and none goes back behind another client's | Held | Python's, Java's and TypeScript's hedges |
| P6 | An import is whole or absent, and an aborted one is in no read or backup | Held, also across recoveries and rejoins | |
| P7 | Restores and queries of a backup are exact | Held | Copied sheets; joined links |
| P7 | `backup serve` gives what a restore would, takes no write, and its present only moves on | Held, in Go | Histories; access rules. A new link may take 8 s |
| P8 | A partition, a damaged chain or an interrupted job gives no partial answer | Held | |
| P8 | `recover run` loses only what it lists, tears transactions only between its two times, and a lost write never shows again | Held | Ranges with no replica left; long scans, which had [bug 2963](../bugs/2963-scan-across-a-recovery.md) |
| P8 | Feeds of other keys go on through it | **Broken** once, by a refusal | That range had just been merged with a recovered one. [The rare cases](../../internal/node/rescue/README.md) now say so |
| P9 | An empty, damaged or old disk costs no write | Held | |
| P10 | Overload leaves no trace | Not judged | |
| P11 | A standby shows only its primary's states. A switch loses nothing. A rejoin saves just what it gives up, which never shows again | Held | How soon a primary sees its fence |
| P12 | A lookup equals a filtered scan of the same time, or is refused | Held, also on a standby and across recoveries and rejoins | |
| Recovery | Keys serve again, jobs end and replicas can be compared | **Broken** by the three bugs, and held since their fixes | After the last 20 recoveries, all keys served within 1.3 s of the command's end |
| Upgrades | From 7f87533c a node at a time, back and forward again loses nothing | Held | `upgrade finish` |

**Not judged:** every promise of time, since the machine was busy; how other keys answer during a recovery; `recover apply`; Parquet, sinks and locked buckets; roles and encryption; earlier releases' stores and chains.
This check ran neither the fault suite nor the simulator's seeds.

### Can the rules fail?

Each new rule caught a doctored record: five corruptions of lookups, four of served backups, four of waits, one of assumed adds, and fifteen of recoveries and rejoins.
The older corruptions were not tried again. A build that assumes adds beside reads of any time failed record 8017. It had passed 8016, whose load spoilt counters less often.

Two new rules were stricter than the manual, and were loosened after they had failed:

- Nodes that are only cut off acknowledge writes until their lease ends, which is after the time in doubt. A listed range loses those too, as the page now says.
- After a switch, the old primary's feeds go on resolving times without the new one's writes. Their cursors are refused at the rejoin.

### Every run

All had 8 cores of a virtual machine whose load average was 50 to 200, and most shared those with one or two other runs.

| Record | Load | Commit | Calls | Result |
|---|---|---|---|---|
| 8001 | Usual, clocks alike | 322ec466 | 143,057 | Passed |
| 8002 | 3 recoveries | 322ec466 | 22,160 | **Bug 2921**, seen in its counts. No rule failed |
| 8003 | 7 rejoins | 322ec466 | 72,017 | **Bug 2920** |
| 8004 | Room | 322ec466 | 18,928 | Passed |
| 8005 to 8007 | Usual; recover | 322ec466 | | **Void.** The first was stopped before its verdict. In the others, proxies made lost nodes seem to listen, and the command rightly refused |
| 8008, 8009 | 4 recoveries | 322ec466 | 93,906 | **Bug 2921** |
| 8010 | 4 recoveries | Before 64339e5a, with its fix | 52,126 | **Failed** by the refused feed, and by the first rule that was too strict |
| 8011 | 4 recoveries | The same | 51,885 | Passed |
| 8012 | Usual | The same | 66,549 | Passed |
| 8013 | 9 rejoins | 64339e5a | 86,389 | **Failed** by the second rule that was too strict |
| 8014 | Usual | 64339e5a | 103,232 | Passed |
| 8015, 8018 | Room | 64339e5a | 58,369 | Passed |
| 8019 | 4 recoveries | 64339e5a | 62,746 | Passed |
| 8020 | Usual, with an upgrade, clocks alike | d4c4e51d | 132,333 | Passed |
| 8021 | Usual, with 5 s of history | d4c4e51d | 113,018 | Passed |
| 8022 | 4 recoveries | d4c4e51d | 59,417 | Passed |
| 8023 | 9 rejoins | d4c4e51d | 100,858 | Passed |
| 8024 | Usual | 437b8649 | 120,972 | Passed |
| 8025 | 4 recoveries | 437b8649 | 62,920 | Passed |
| 8026 | 6 rejoins | 437b8649 | | **Bug 2922** at the sixth, so its record was not checked |
| 8027 | Room | 437b8649 | 34,598 | Passed |
| 8028 | 6 rejoins | 217e5460 | 70,470 | Passed. This is the last commit that was checked |
