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

In simulated time, each of the 36 pairs of nine nodes died in turn under 300 transactions a second. None failed. Before polls were withdrawn, a pair's longest took from 23 ms to 1.6 s.

Just over 1,000 seeds from 5,000,001 on passed, and none failed. The first 600 ran before polls were withdrawn. A seed took 12 to 14 s of CPU.

## Not built

- **Five by default for the tables and own IDs, in fewer than five named zones.** Among five they have it. In three or four it has a price: if one zone is down and another node crashes and returns, three voters go on under a seal,
  and five wait for an operator (`TestCrashBesideALostZoneMakesFiveVotersWaitForAnOperator`). By default that would stop writes under own IDs.
  With no zones it would break no promise, and is one condition in `balance.VotersOf`. The default seeds pass with it, but 27 scenes of `test/sim` and one test of `node/server` fail, most of them while they place three replicas by hand.
- Elections and handoffs of five go through etcd's Raft, and so does all replication while two followers are away.
- The check of room knows only whether all keys have five. For a span it counts three copies, and refuses no `replicas set`.
- `lease_zones` moves no replica, and an election does not prefer those zones: the lease goes back afterwards.
