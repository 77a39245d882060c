# Bugs found by faults on real processes

The suite is `go run ./test/faults`; [test/README.md](../../test/README.md) describes it. The checker was
written from the promises and the user docs, before reading the product's code.

## Bugs in the product

| Seen as | Cause | Fix |
|---|---|---|
| An acknowledged transaction lost all its writes in one range. Seeds 3 and 5, within five minutes; `replay`, `fresh`, `condition` and `versions` fired | A route changed while a transaction was cut into parts, so that a key's condition and its write went to two parts with the same first key. The holder took the second prepare for a repeat. The simulator, with the same checker, found it minutes earlier. Both transactions here had a condition on the first lost key; the cut itself was not traced | 179cf25 |
| A backup stayed `running` after all had healed. Seeds 2 and 6, after `clock-jump-kill` | A node whose clock was an hour ahead saw every job's claim as lapsed, took one until an hour from then, and died. Claims were timed by each node's own wall clock | 773877c |
| A restore failed with `damaged`, for good. Seed 14, after `manifest` | A backup's node was paused with the manifest of link 2-1 on its way. Another backup began chain 3. The job's next owner therefore wrote link 3-1, and deleted the first owner's objects. Then the first manifest arrived | b278d85 |
| A restore failed with `not_covered` for a time that its chain covered. Seed 11, after `clock-chaos`, and seed 13 | A transaction took its timestamp from a holder whose clock was ahead, and the next holder refused it as a time in the future. That code reached callers who had named no time | 0a666a2, 20d3f23 |
| One range of a cut-off holder took 3.65 s to serve again (seed 12), and others 3.14 s (seed 15) and 3.69 s (seed 303) | Probably a merge that kept its right range frozen for a dead store, or a leader that never served. Both were found later, and [reproduced](../decisions/failover.md); these runs were not traced | 535e49d, c5ffa90 |
| With `history` at 10 s, a repeat of a committed transaction with an `Add` got `outcome_unknown` for ever | Its counters were read back from history. At first the workload was changed to ask `TxnStatus` instead, which hid a broken promise; that excuse is gone again | 16f770a |
| A restore failed with `disk_full`, just after the status had turned healthy. Seed 313 | The status measured the disk afresh. The nodes refused writes until that node's next look and then their own, up to 2 s later | 851f10d. Other nodes still learn by gossip, a moment after the status can |
| After an old or empty disk, a range kept its dead replica for 20 to 100 s. Seeds 9103 and 9104; no check failed, but the status stayed unhealthy | By the code, and then a failing test: a range with a learner is not repaired, an abandoned learner goes after 5 s, and each new holder began those 5 s afresh. The range's lease moved every second | A new holder waits only 250 ms for the request that follows the lease. `TestAbandonedLearnerGoesThoughTheLeaseKeepsMoving` |
| After all three nodes of a new cluster were killed and one was abandoned, an idle range never got a holder. The runbook's drill failed in 28 runs of 40 | A commit index was stored only with the next entries. The range had none after its third replica joined, so both survivors restarted in the joint configuration, which needs the second | The commit of a replica change is synced at once, and 40 runs passed. A crash of all within that one sync still needs the absent disk, or `recover`. `TestIdleRangeRemembersThatItsLastReplicaHasJoined` |
| A cut-off holder's ranges took up to 26 s to serve again. Seed 502 | Probably [stale replicas on a store that had just returned](../decisions/failover.md#a-returned-store-that-could-not-stand-in) | fabc842 |
| A node with a full disk logged 197 MB, nearly all in one fault. Seed 502 | Pebble retries a failed flush at once, and each try was logged | One line in five seconds. It has no test |
| Reads that timed out could return a bare context error, with no code | `GetMany` and others passed `ctx.Err()` on | 0deba4d, for `GetMany` |

A cancelled compaction's late manifest could outlive its objects in the same way. No run showed it; [it is fixed](../decisions/chain-upkeep.md#a-compactions-late-manifest).

## Bugs in the suite

- One round took 162 s to check, not the usual 2 s. Narrowing the writes that were settled late was not enough: the
  check of a later round (seed 40) had used 10 GB when it was stopped, and that round's record was lost unjudged. An outage
  leaves many writes of one key open at once, and Porcupine tries their orders. It now keeps to the order of their
  timestamps, which is stricter, and a search that takes a minute fails the run and saves the record.
- A restarted node found its port taken. Ports had been drawn from a span that the machine also gave to outgoing connections.
- A kill could hide a panic just before it, so the log is now searched at each start.

## Does it notice?

Fifteen of `test/planted`'s bugs were built into the suite, and each got four minutes on two cores with seed 1.

| Result | Bugs |
|---|---|
| The checker named a violation, in the first minute's round | Reads not recorded (L5); a part that locks no reads (X1); an attempt dropped without a bar (X2); parts not loaded (X3); a resent commit evaluated again (X4); a read that passes a write in flight (X5); reads that do not wait for an import (I2) |
| The run failed in another way | Reads not validated (X1): the cluster did not form. An imported row left beneath a later version (I4): the last backup failed |
| Missed | A handoff, a split, a merge or a snapshot that leaves out the floor (L6 to L8); a failover that ignores ceilings (L9); a holder that serves after its support lapsed (L2) |

The misses seem to share a cause. With good clocks, a new holder's time is already past the old one's reads, and a
ceiling runs out when support does, so these rules are a second guard. A first attempt, stepping a clock back
and moving busy ranges to it, still missed the handoff bug: a busy range's last write is as high as its last read.
`clock-handoff` uses a range that nothing else writes, and catches both the handoff and the split bug within a minute.
Three more fell to faults built the same way (c1ebeed), each in its first round of a minute with `--only` that fault:

| Bug | Fault | Named by |
|---|---|---|
| A merge leaves out the right range's summary | `clock-handoff`, which now also merges | `write-under-read` |
| A failover ignores ceilings | `clock-failover`: all other clocks step back 4 s, just before the read and the kill | `write-under-read` |
| A holder serves after its support lapsed | `clock-cut`: its clock steps back once it has no peer's left to compare with | `fresh` |

The snapshot that leaves out the floor is still caught only by the store's own test. Any handoff or failover after the
snapshot raises the floor again, so its receiver must become the very next holder with neither, which takes a filter on single messages.

A collector that kept three quarters of the `history` setting is named by `history` in the first hasty round. Until c1ebeed, those rounds
accepted any missing old version.

## Runs

Each run had a virtual machine of 8 cores to itself, unless the table says otherwise. Times are of load.

| Commit | Seeds | Length | Result |
|---|---|---|---|
| 19feb54 | 2; 3, 5 | 2 to 4 min | Failed: the orphaned job; the lost write |
| 19feb54 | 1, 4 | 4 min | Clean; stopped for a fixed build |
| 60156e1 | 6 | 10 min | Failed: the orphaned job |
| 60156e1 | 7 to 10 | 10 min | Clean; stopped for a fixed build |
| Before 17dfe7f | 1, on a shared machine | 1 min | Failed: the repeat whose results were collected |
| 17dfe7f | 12, 15 | 1 h | No violation in 5.6 M and 5.5 M operations, under 1,568 and 1,603 faults. Both failed on one slow failover, of 66 and 65 |
| 17dfe7f | 11, 13 | 22 and 58 min | Failed: `not_covered` from a restore |
| 17dfe7f | 14 | 16 min | Failed: the late manifest |
| 8259423, traced | 201, 202 | 8 min | Passed; only `failover-cut` and skew. The worst of 162 took 2.85 s |
| b0e2b36, traced | 211; 212 | 4 min | Only failovers, aimed. Passed; failed on the taken port |
| 27b446e | 20, 23, 31, 32 | 8 min | Clean; stopped for a fixed build |
| 27b446e | 103, `--binary`, 4 cores | 6 min | Passed |
| eee0ae6 | 43, 51, 52 | 18 min | Passed: 8.6 M operations and 1,413 faults in all |
| eee0ae6 | 40 | 18 min | Eight rounds clean. The ninth is unknown: its check did not end |
| eee0ae6 | 104, 4 cores | 8 min | Passed; only `failover-cut`, kills and skew. The worst of 49 took 2.19 s |
| 90bec3e | 60, 63, 71, 72 | 7 min | Passed: 4.2 M operations and 772 faults in all |
| a7e5e71 | 80; 90, 4 cores | 4 min | Passed |
| 83767dd | 301, 302 | 1 h | **Passed:** 10.7 M and 8.8 M operations, under 1,502 and 1,500 faults. The worst of 99 failovers took 2.28 s |
| 83767dd | 303 | 1 h | No violation in 11.7 M operations, under 1,514 faults. Failed on one failover of 3.69 s, of 49 |
| About 83767dd, traced | 401 | 12 min | Passed; only failovers and skew. The worst of 127 took 2.21 s |
| c1ebeed, traced | 402 | 30 min | Passed: 4.8 M operations and 744 faults. The worst of 25 failovers took 2.28 s |
| 627eb6c | 403 | 22 min | Clean; stopped to repeat seed 303 on a fixed build |
| 83767dd, traced, on a shared machine | 411 to 413 | 5 min | Only `failover-cut`, aimed at merges. All failed on slow failovers, 5 of 137 |
| Just before cecd20f, the same | 411 to 413 | 5 min | Passed. The worst of 144 took 2.35 s |
| 26a7960 | 313 | 16 min | Failed: `disk_full` after a healthy status |
| 66470b8 | 501 | 1 h | **Passed:** 8.3 M operations under 1,494 faults. The worst of 45 failovers took 2.57 s |
| 66470b8 | 502 | 1 h | No violation in 10.9 M operations, under 1,474 faults. Failed on one failover of 26 s, of 44 |
| 6ffa2ba | 601 | 14 min | Clean; stopped for a fixed build |
| fb6a9f6 | 502 | 20 min | Clean; stopped for lack of machine time. The worst of 18 failovers took 2.04 s |
| b4f8be7 | 502, 602 | | Unknown: their machines were released before the logs were read |
| bd05d6d | 502, 602 | 14 min | Passed: 4.5 M operations and 750 faults in all. The worst of 28 failovers took 2.11 s |

From eee0ae6 on, the runs' median times until all of a lost holder's ranges served were 1.8 to 1.9 s after a kill,
1.8 to 2.0 s after a pause, and 1.9 to 2.1 s after a cut. The worst up to a7e5e71 was 2.37 s.

On separate virtual machines, four nodes and a blob server ran the release binary. A loss of power dropped all
writes that had not been synced. All three runs passed, and no node had to start a new life.

| Commit | Seed | Length | Operations | Power lost by one node | By all four | By the blob server | Partitions |
|---|---|---|---|---|---|---|---|
| 60156e1 | 101 | 8 min | 482,001 | 11 | 8 | 7 | 13 |
| 27b446e | 102 | 5 min | 529,864 | 7 | 7 | 9 | 0 |
| f1dfada | 105 | 4 min | 373,371 | 6 | 4 | 10 | 0 |

## A part that was kept back for good

A restore's test hung once under the race detector, with every loop asleep. A part that votes early and a resolution that nobody awaits are both kept
back for the range's next entry or tick, and a sleeping range has neither. The 16 MiB transaction was so slow that its early vote ran out, and its
next attempt waited for that resolution. Fault runs had missed it because their ranges never sleep. Such a part now wakes its range.
