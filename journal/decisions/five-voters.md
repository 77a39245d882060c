# Five voters

## The problem

Among 120 nodes, two will be down together, and one pair in fifteen shares ranges. [The rules](slow-machines.md#five-voters) were searched in a model first. This entry has what building them added.

## Where the number is kept

| Option | |
|---|---|
| In each descriptor | Exact, but an entry in every range, and cases for splits, merges and recoveries |
| **Spans in the policy** | Gossip carries it, and a holder repairs towards it as it always has. A recovered or merged range needs no case. Nodes may disagree for seconds, which costs a copy at worst |

The cluster's own ranges follow the first span, since a write under an own ID or to an indexed row needs them. Among fewer than five nodes all have three: four voters survive no more, and make no seals.

## What the model had left out

| Found by reading the product | Rule |
|---|---|
| The model's restarted store waits 1.8 s before anyone vouches for it. The product's waits only to vote, so checking a vote's epoch would have shown nothing | A holder of five waits that long after it has met the new run. The candidate counts a vote only while its sender's support lasts |
| One lost disk let all other voters be taken at their word. Its zone's other disk may be old too | It excuses only other zones |
| Any one peer's check completed a voucher's word. That peer may have been put back with the store | The peer must be in another zone |
| A store that had said farewell needed the leave of all four others, so one that died meanwhile kept it out | A farewell binds only among three |
| Four restarted voters can elect. So nodes that `recover` has given up could begin a run with four of the tables' five | `recover` refuses that, unless they are too few to keep the members' lease |
| A candidate that gave way to another still got two promises, and the vote split, for 120 ms more | Its poll is withdrawn |

The second and third have tests and planted bugs, but no search. Nor has a copy of one of five that runs beside its original.

## Results

Nine processes shared two cores of a crowded machine with their client, under `workload ledger --quiet` at 1,500 requests a second, for 30 s. Runs with three and five took turns.

| Voters | Nodes' µs a request, over 10 s |
|---|---|
| Three | 609, 576, 625 |
| Five | 666, 677, 683 |

That is 11% more, at a rate so low that much of it is fixed cost, and with mostly reads. The host took up to two of the machine's 32 cores meanwhile. Each run of five then lost two random nodes to SIGKILL, with no failed request and no wrong answer.

Later, six processes on four crowded cores took `workload ledger --quiet --shipments 20000 --rate 10000 --duration 10s`, with their stores in memory. In turn, the nodes used 13.5, 15.1 and 16.4 s of CPU with three voters for users' keys, and 15.3, 20.4 and 18.6 s with five.

`go test ./test/slips -run FiveVoters -deaths N` kills real processes under 240 calls a second. Each call writes two ranges and reads one back, half of them under own IDs, and may take 5 s. The nodes stay away for 6 s. On four crowded cores, one run each:

| Killed at once | Rounds | Calls | Failed, or lost | p99 | Longest |
|---|---|---|---|---|---|
| Each pair of nine nodes, in three zones | 36 | 98,207 | 0 | 121 ms | 1.0 s |
| A zone and another node, of ten in five zones | 12 of the 40 | 29,961 | 0 | 85 ms | 1.1 s |

In simulated time, each of the 36 pairs of nine nodes died in turn under 300 transactions a second. None failed. Before polls were withdrawn, a pair's longest took from 23 ms to 1.6 s.

Just over 1,000 seeds from 5,000,001 on passed, and none failed. The first 600 ran before polls were withdrawn. A seed took 12 to 14 s of CPU.

## Five by default

The tables and own IDs get five voters unasked wherever no two of those need share a zone: among five named zones, or five nodes that name none.

| Nodes | Five would gain | They would cost | Default |
|---|---|---|---|
| In five zones or more, or in none | Any two nodes may be down | `recover` needs two of the tables' replicas if half of the members are lost. So one survivor of five nodes is too few, where three in five would have done. Any two are enough, where nine pairs in ten were | Five |
| In three or four zones | The same | If a zone is down and another node crashes and returns, three voters go on under a seal. Five wait for an operator (`TestCrashBesideALostZoneMakesFiveVotersWaitForAnOperator`), and so would every write under an own ID, against P9 | Three |
| In one or two | The same | They share too much to be called independent, and were not tested | Three |

So the commonest large cluster, in three zones, still has three. Its operator can choose the other risk, since five replicas of any span give the cluster's own ranges five. Only a seal for five voters would remove the choice.

With no zones, 52 scenes and 19 other tests failed at first. All but a few place three replicas of each range by hand, and the rest need two nodes to be a majority of the tables.
They now set `Limits.ThreeVoters`, and test what they did before, which is still the rule in three zones. The seeds, the slips and the runbook's tests run with the default.

## Not built

- Elections and handoffs of five go through etcd's Raft, and so does all replication while two followers are away.
- The check of room knows only whether all keys have five. For a span it counts three copies, and refuses no `replicas set`.
- `lease_zones` moves no replica, and an election does not prefer those zones: the lease goes back afterwards.
