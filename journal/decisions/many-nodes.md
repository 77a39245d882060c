# What grows with the nodes

## The problem

At 120 nodes a core did 22% of what it did at six, each at its top rate. Among 1,006 nodes `status` took 30 s, and the cluster was not seen to settle after it lost a machine.

Unless they say otherwise, the figures are from one 32-core EPYC virtual machine, with stores in memory and three zones. The old code and the new ran in turn, three times each.
**Its host was overcommitted in the first five runs,** which waited 170 to 740 s for their cores in about 150. So only the last pair's timings mean much, and only that pair got 120 nodes through.

## Packets

[The scale page](../../test/scale/README.md#what-a-request-costs) has the counts. The target of 70% is **missed**, and no change here brought it nearer.

Six nodes on one core go from 1.9 packets a request to 0.33 as their load grows sixteenfold, on the same CPU. That is all that their top rate is: full packets.
A sixth of a core sends about 2,700 packets a second. Twelve clients, in rounds of 4 ms, need 3,000 answers a second from each node before any packet has two calls.
So 120 nodes that share 20 cores are full before their packets begin to fill. The tunnels of the [earlier fleet](../measurements/fleet-traffic.md#packets) set such a cap too.

By arithmetic, a node with its share of the target's rate, 14,400 requests a second, sends:

| Packets a second | 6 nodes, 1 client | 120 nodes, 12 clients | Grows with |
|---|---|---|---|
| To clients | 500 | 3,000 | The clients |
| To peers, at most one in each beat | 2,000 | 3,200 | The peers, up to a cell's |
| For parts of commits across ranges | Next to none; they go with the beat | 1,700 | The rate |

| Option | |
|---|---|
| Teams: a new range stays in one half of its cell, so a node has four peers for eight | Built, in the commit "Try dealing new ranges to teams within a cell". See below. Dropped |
| Cells of six | The same packets as teams, and an upgrade would move most of the data. Not built |
| Leases placed so that a commit's ranges share nodes | A hand-over joins a shipment to two random depots. No placement puts every depot beside every shipment. Not built |
| Parts through one gateway for each pair of cells, in the beat's packets | Would save most of the third row, a fifth of all. It adds two beats each way to a transaction that is near its limit. Not built |
| Relays chosen by cost | [They took a tenth](relays.md#wrong-guesses) off the nodes' packets, and doubled the reads' p99. No rule for choosing them gains more than that. Not changed |
| Cheaper gossip and routes | In a profile of 120 nearly idle nodes on a busy machine, following routes took 0.4% of a core and gossip 0.1%. Not changed |
| One connection both ways between peers | A lane carries data one way, so TCP acknowledges most packets with one of its own. Those are up to a third of all segments. It needs another way to tell which direction is silent. Not built |

| 24 nodes on 16 cores, 12 clients | Cells of twelve | Teams of six |
|---|---|---|
| Packets sent for each request, at 48,000 a second | 1.55, 1.42, 1.54 | 1.39, 1.44, 1.51 |
| At 240,000 | 0.43, 0.49; one run did not get there | 0.41, 0.44, 0.59 |
| Row operations per core-second there | 29,200; 29,100 | 30,000; 30,300; 23,900 |
| At 120 nodes and 60,000 a second, packets sent | 5.3 | 4.3, 4.3 |

A starved node fills its packets, and the teams' last run had the only quiet host. At 24 nodes no gain can be told from the noise. At 120 there may be a fifth, from one run against two, at a load
that no real cluster has. Teams would double the leases that each peer takes over from a lost node, and the balancer would need rules to keep them. So they are not worth it on this evidence.

The delay of 2 ms has run only on a busy shared machine. With it, 12 nodes passed `rehearse`, and six sent 2.3 packets for each of 1,500 requests a second. 24 fell behind, and 120 were not tried.

### The question for real machines

**With a core or more for each node and a real network card, do 120 nodes at 14,400 requests a second each cost under 1.4 times what six do?** One machine cannot give them that load, and loopback has
no interrupts. Run `count` with `--endpoints` at both sizes, and then [`rehearse`](../../test/scale/README.md#rehearsing-a-fleet). If the answer is no, count packets by the table above: gateways mend its third row, and teams its second.

## The status

It sent a request to each range, with a goroutine and a timer, and allocated lists for each in judging it.

| Option | |
|---|---|
| Trust the directory and gossip | Operators take a disk away on this verdict, so it must be the holders' own word |
| Each node sends its routes | About 50 MB for 500,000 ranges, to be decoded on one node |
| Each node sends only its problems, and a sum over its bounds | A lease that moves meanwhile spoils the sum, and nothing says where |
| **Each node asks its own ranges, and sends their IDs and generations** | A few bytes a range. The asker has the descriptors already. What nobody claims is asked as before, so an old node or a moving lease needs no rule |

For 60,000 ranges on 120 nodes, three calls took 0.64, 0.54 and 0.52 s, against 2.88, 2.57 and 2.34. The nodes' CPU fell from 42–52 s to 9–12. Judging a sound range now allocates nothing; that was not measured apart.
The target of 2 s is for 1,006 nodes and 503,000 ranges, which **was not run**. A first call there still opens 1,005 connections, and waits 0.3 s for each batch of silent nodes.
`BenchmarkStatusOfAThousandNodes` has only the asker's matching and judging at that size. That took 0.8 s of CPU on a crowded machine, most of it in the map of claims. The network and the walk through the directory come on top.
In the simulator, with 2 ms round trips and few ranges, a repeated call took 14 to 17 ms among 30 nodes and among 130, and about 0.4 ms of CPU for each node.

## Losing a machine

Three things kept the cluster busy.

**Repair was not paced,** since 5 requests a second on each node counted as no traffic. The sum now counts too. And a paced move that begins late cuts the haste of repair, so it takes only CPU that is spare.
The store's own count of lost time was no use for that: it starts at whole late ticks.

| 60 nodes on 3 cores, 9,000 ranges, 700 requests/s; 3 nodes lost | Before | After |
|---|---|---|
| Median p99 of the 5 s windows from 15 s after the loss, ms | 226 | 80 |
| Until the count of replicas was whole | About 60 s | About 65 s |
| Settled when the run was ended, some 75 s after the loss | No | No |

That is the last pair, in which the new code had the quieter host, and its p99 was lower before the loss too (143 and 226 against 215 and 251). So it shows no harm, and proves no gain. In the earlier pairs the p99 was 0.25 to 6.8 s with the new code, and 2.3 to 9.5 s with the old.

**The last node of a cell's zone took everything.** A machine's nodes join together, so they share a zone and a cell. This is the planner's model, with 120 nodes and 300 replicas on each:

| Lost in one zone | Replicas lost | Most on a node, before and after | Moves | Seconds until none moves |
|---|---|---|---|---|
| 1 | 300 | 406, 406 | 510, 510 | 31, 31 |
| 2 of a cell | 600 | 617, 410 | 1,089; 2,348 | 41, 52 |
| 3 of each of two cells | 1,800 | 1,159; 427 | 3,213; 6,621 | 50, 86 |
| 4 of a cell, and 2 of the next | 1,800 | 727, 437 | 5,334; 6,815 | 58, 65 |
| 6 at random | 1,800 | 610, 438 | 2,505; 3,658 | 33, 55 |

Ranges get their third replica within 2 s of when they did, but up to twice as many replicas move afterwards. We chose that over a node with up to four times its work, and a disk that fills.

With 1,008 nodes and 50,400 ranges, losing the first 56 of a zone takes that zone from 14 whole cells, which dissolve. Old and new then do the same: 8,400 replicas are lost, 32,981 move, and none after 114 s.

**A range that changes cells takes three moves,** and those after the first go at 5 a second on each node. So settling takes minutes by design, and 180 s could not have shown it. Letting such ranges straddle
two cells would save those moves, but nothing would then bound the peers. Not built.

## Wrong guesses

- We expected the peers' packets to be what multiplies. By the arithmetic above it is mostly the clients'.
- The first counts at 120 nodes included the seconds that it took to read them, in CPU time too. The CPU meter now starts after that.
