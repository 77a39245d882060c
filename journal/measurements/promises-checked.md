# The promises, checked afresh

Tests grow beside the code, and so can share its blind spots. So a model that wrote none of the code took the promises from the manual, and judged them from outside, with every node its own process.
[Earlier checks](promises-checked-earlier.md) have their own runs and findings.

**At 3d9c699c and f25a05fb no run lost a write, and no call returned a wrong answer within the assumptions.** The later commit only stops some needless fetches.
Three of their four records [failed](#what-failed) on time, and one of those also on what a discarded run of `Update` saw. The known issues break five promises of time or progress, and were not run again here.

## How they were judged

| By | Means |
|---|---|
| Record | Every call of every client, with its start, end and answer, checked against a replay of the commits. Six nodes in three zones, with wall clocks 200 ms apart, meet 29 kinds of fault and about 300 lease moves a second in bursts, beside imports, backups, restores, feeds and standbys. The recorder uses only public interfaces, and is not part of the project |
| Scene | A small cluster that is led into one situation with a known answer. Scenes belong to the recorder |
| Suite | [The fault suite](../../docs/testing.md#faults-on-real-processes), with `--wide --harsh` and with `--apart` |
| Tests | The project's own, where nothing independent exists |

"Held" means in those runs. It says nothing of situations that they do not reach: aimed scenes and reviews have found most bugs, and random records few.

## Verdicts

The IDs P1 to P10 are parts of [the guarantees](../../docs/guarantees.md). R is recovery, F feeds, U upgrades, M mixing clusters, S security, C commands and clients, Z size, N this release's features, and G other sentences of the guarantees.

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
| P9.3 | Restarts, and a crash beside an absent node, need no operator | **Broken** by a [known issue](../../docs/known-issues.md): a crash in a change of voters | 3d9c699c | It held in the records: 2.55 s at worst, of 5 |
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
| Z1, Z2 | 120 nodes, and nothing in the way of 1,000 | **Not judged** | | One machine cannot. See [the fleet](../../docs/fleet.md) |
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

## Where the manual promises less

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

## Every run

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

### What failed

| Run | What happened |
|---|---|
| Seeds 12202 and 12204 | A write waited 8.3 and 8.5 s, where the recorder allows 5. A node was killed about 0.3 s before another, which had crashed, served again. [The guarantees](../../docs/guarantees.md#p9-old-and-empty-disks) let their ranges wait. The last two checks met the same |
| Seeds 12205 and 12206 | A write waited 8.4 and 8.1 s, after the same kind of fault. These nodes' logs were not read |
| Seed 12205 | A replay saw one commit but not another, and no timestamp has that state. The two shared no key and had the same timestamp, and the second was not yet acknowledged. The run was thrown away, and the next saw both. P2 allows that of an early read, but the checker excuses only those of attempts that may have failed. The record cannot show that the first commit was still pending when it was fetched. A second reader agrees that the state is that of a serial order, and so no wrong answer |
| Seed 12204 | A get waited 15 s though its range was not among those that awaited a dead node. A transaction had written its key, and was to be decided by a range that did. The get then gave that commit's value. That is by design, and the guarantees now say so |
| The odd replica, at 53d9e241 | **Ten gets gave the altered value after the finding,** when a merge gave its keys to a range that its node held. Another trial had just found that, and 593b4e9d fixes it. Without the merge, the scene had passed |
| `recover --whole`, at 53d9e241 | No row was wrong, but the scene demands that some commit is kept. An idle range of the cluster's own tables put the whole time before all 6,320. The scene now writes there too |
| Two new scenes, at bacae338 | One founded a cluster beside another's stores, and one upgraded a cluster in its first second. The program rightly refused both |

## What the scenes can tell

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
