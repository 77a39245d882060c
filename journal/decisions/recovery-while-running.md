# Recovering while the rest serves

## The problem

Among 120 nodes, two lost disks stop about 375 of 60,000 ranges. [`recover apply`](lost-majority.md) then needs all 118 survivors stopped.

| Option, only reasoned about but for the last | Drawback |
|---|---|
| Restart only the survivors that have a share | Each is also the second voter of ranges that lost one replica, and those stop |
| Put a forced change of voters through the log | A way to lie inside Raft, and a second planner for survivors that missed a split |
| **Take single replicas out of a running store, and treat them as a stopped store's** | Whatever a stop of all nodes did in passing must be done on purpose |

The surveys, the planner, the share and the code that carries it out are those of `recover apply`. One node coordinates, and keeps no state.

## What the stop did in passing

| The stop | In its place |
|---|---|
| Made the surveys one picture | The planner leaves served keys alone. Each store withholds the replicas that it is to change, and takes its share only if all that it has of the changed keys is still as surveyed |
| Let a new plan replace an old one | A new run first has every store promise not to begin its share. If one has begun, that plan is finished instead |
| Told survivors from stores that missed the recovery | Every survivor first stores the list of the lost. Only a store without it sets its data aside when gossip brings it |
| Cut the lost nodes off, until their lease ended | The survivors give them up, and then wait as long |
| Ended all attempts at a commit | An anchor decides no attempt that began before the lost nodes were given up. Its votes may be of parts that are lost |
| Kept clients away until outcomes were marked | Holders apply the marks from memory until they are written. A recovered range of own IDs makes commits wait |
| Bounded the commits in doubt by its own end | They end where the attempts do, a whole wait before any is marked. So no commit in flight is refused |
| Had every job resumed by a new owner | Owners let their jobs go, but for imports while the cluster's tables are sound. A commit counts their rows |
| Ended every index | A recovered range shows no row until the indexes over it have ended. Other whole indexes stay, and none opens over such rows ([2962](../bugs/2962-index-opened-over-recovered-rows.md)) |
| Ended every restore | One fails if a range of own IDs was recovered meanwhile ([2960](../bugs/2960-restore-across-a-recovery.md)) |
| Ended every scan of the present | A recovered range refuses more of one that began before ([2963](../bugs/2963-scan-across-a-recovery.md)) |

## Results

Twenty-four processes shared four cores with their client, on a machine whose load was 95 to 130 on 32 cores. The host took 4 to 5 of those in the first three runs, and under one in the others. Each of 240 calls a second wrote two new keys in two of 240 ranges,
half of them under own IDs, and read one back. Two nodes of one range were killed, and their stores deleted (`TestRecoveryAmongManyNodes`).
Where the cluster's own ranges were hit, calls under own IDs do not count as those of other ranges.

| Ranges recovered | Cluster's own among them | First served after | The command took | Calls of other ranges meanwhile | Failed | Longest, and before the loss |
|---|---|---|---|---|---|---|
| 11 | Yes | 22.0 s | 32 s | 3,254 | 0 | 1.3 s, 0.7 s |
| 7 | No | 23.5 s | 32 s | 6,501 | 0 | 1.6 s, 0.5 s |
| 17 | Yes | 23.0 s | 37 s | 3,444 | 0 | 1.7 s, 0.8 s |
| 1 | No | 21.2 s | 31 s | 6,974 | 0 | 1.3 s, 0.2 s |
| 2 | No | 21.1 s | 30 s | 6,835 | 0 | 0.8 s, 0.1 s |
| 5, once the cluster's own had five voters | No | 20.7 s | 31 s | 6,794 | 0 | 1.4 s, 0.2 s |

About 20 s of each is the lost nodes' lease. No write was lost in these runs, so the scenes in simulated time make survivors lag. There no call of another range took half a second.
On the real processes calls were slower during the recovery. The cause was not traced: the lost replicas of all other ranges are rebuilt in that time too, on the same cores.
Three earlier runs were on a busier machine, at up to 640 calls a second. Two passed. In the first, at a load of over 200, a call passed its 5 s before any node was lost.

A plan for 60,000 ranges on 120 nodes, from made-up surveys of 74 MB, took 19 s of CPU. An index of the replicas by range made that 8 s. One command makes three such plans. No cluster of that size has been tried.

## Wrong guesses

Repeats were taken for an operator's slip. But a Go client ends its connections when it hears that nodes were given up (R22), so the command often repeats itself after some seconds.
The repeat ended attempts again, which put ten more seconds of commits in doubt. A survivor now ends them once for each list of lost stores. The repeat still waits out the lease again, so the command returns later than the ranges do.

A replica that knew of a holder was taken to be in use, and its store refused the plan. But one that has missed its removal backs its last leader for as long as that store lives. At least four of 700 seeds of
`TestRecoveryAmidSplitsMergesAndMoves` then never recovered. Now only a leader refuses. A follower may thus be withheld by mistake, so it returns as the same object, with the promises that it had made.

The slips' test found one more. If the tables are hit and all survivors restart, no node has a run, and the call was refused like a client's. It now counts as an operator's.

## Limits

- Commits in doubt run from the whole time to the command, not to the loss. A bound from the lost nodes' last sign of life was not built: one that is cut off can give a vote without being heard in gossip.
  An outcome does not name its keys either, so repeats in all ranges are refused for that period, as after `apply`.
- The lost nodes are given up before the wait, where `apply` lets one that returns during it void the plan. A fence that can be lifted would need a new case in gossip and in each stream.
- The slips' scenes for this command have six or seven nodes and no zones, so their two lost nodes no longer stop the cluster's own ranges. Only the scenes in simulated time recover those while the rest serves.
- `--whole` needs a stop: it reverts the ranges that are serving too.
