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
| Ended every index | A recovered range shows no row until the indexes over it have ended. Other indexes stay |
