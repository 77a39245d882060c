# Storms: a cluster that is short of CPU

Starved to five cores, 120 nodes once lost their leases and had not recovered three minutes later. Figures are single
runs of `go run ./test/scale` on 8-core virtual machines, with stores in memory.

## Reproducing it

The `storm` step freezes all nodes for four seconds and wakes them on few cores; then it kills them all and starts
them again. With 24 nodes and 12,000 ranges on one core, the collapse came at the first try, within 20 seconds: three minutes after
the freeze, 1,184 ranges had holders and the number was not rising.

The earlier guess, audits of leaderless replicas, was wrong, or at least not enough: they had been limited by then.
One node had counted 20,250 campaigns and 922 leaders stepping down, for 1,500 replicas, and its loop took half its
CPU. A round of messages took longer than a campaign's longest back-off and than the 3 s that a new leader has to start
serving. So every answer came too late, and every timer added messages to the queue that had made it late.

## Options

| Option | Result |
|---|---|
| Longer timers | Slows every failover, and only moves the edge. Not built |
| A window of elections for each store | Needs a timeout to get its slots back, which is the same problem; and a voter that still backs the old holder answers nothing, so slots would stall ordinary failovers. Not built |
| Time that a loop loses does not count against its replicas' timers | Chosen. Nothing changes while ticks come within 50 ms, and when they do not, timers count rounds of the queue |

`TestStarvedStoresElectWithoutAStorm` makes each message cost its sender 20 ms. It ends after 43 messages a range.
Without the excused time, no range has a holder after 1,000.

A quick store cannot see that a peer is slow, so claims, probes and releases also back off, from 100 ms to 2 s. That was
not enough. With 72 nodes on 8 cores and one killed, some ranges had no holder for 50 s: the quick voter gave up each election before the
slow one had answered. Its timers now double with each term beyond three that passes with no lease, which needs no state. With a voter that
takes 6 s to answer, a test elects nobody in 20 minutes without that. Stretching only the longest back-off took up to 5 minutes, as the two
kept deposing each other; stretching the shortest too takes 75 s.

Other sources of work in a storm went too:

- Replicas with no leader were ticked and polled 40 times a second. They now sleep until a timer is due.
- Each change of support queued another walk over all replicas. Those now merge.
- The balancer levelled the leases that happened to be held so far. A store that is losing a fifth of its time, or has
  ranges electing, now only drains, repairs and sheds load.
- Gossip fails before heartbeats do, so a long storm would have had live nodes rebuilt elsewhere. A store that answers
  heartbeats is now never dead.
- A replica change polled for its snapshot every 5 ms, eight at once on each node. Held calls now back off to 40 ms.
- The balancer kept handing leases to the slow node, each a failed handoff. It now leaves such a node alone for 15 s.
- A call to an unserved range has its node ask every member, now at 50 members a second. Every ten minutes all idle
  replicas audited at once, now 32 a second. Leaderless ones audited in step, so the same eight always got the allowance.

| All ranges held again, after | the freeze | the crash |
|---|---|---|
| 24 nodes on one core, before | never | not run |
| 24 nodes on one core | 3 to 6 s | 29 s |
| 120 nodes on five cores | 12 s | 53 s |
| The same with all the changes below, and the stores' loops since rebuilt | 23 s | 87 s |

The freeze is now cheap because it is excused too: most holders claim their followers again, with no election. Why the last run was slower is not known.

## The range that went unserved for a minute

The original two failures left no trace, but starved runs showed three ways to get one: the slow voter above, the directory below, and
a range that is served all along. A trace of every range that kept sending calls back, with 30 nodes on five cores at 5,000
requests a second, showed one hot shipment. By the code, once a transaction takes longer than a lock's 100 ms, the lock passes on in
the middle of its commit. Transactions across ranges then queue doomed prepares on the same index row, two rounds of the log
each, and lose to the quicker ones at the anchor. That went on for 107 s. None failed, and the queue cleared with the overload.
A lock time that stretches for everyone would slow the end of every deadlock. A commit waits for no lock, though, so its owner
now keeps the lock for half a second once its other ranges begin to prepare (26a7960).

## Moving small replicas

While new nodes filled under traffic, compactions took 46% of the nodes' CPU. Each snapshot and removal was a flush and an ingest of
half a dozen files. Ranges of up to 256 KiB are now replaced by one batch, and wait up to three of the usual pauses for a shared flush.

| 30 nodes on 8 cores, 2,000 requests a second | Files | Batch |
|---|---|---|
| Nodes' cores | 6.6 | 5.7 |
| Compactions, in cores for eleven nodes | 1.03 | 0.55 |
| p99 of reads and transactions, ms | 25 and 88 | 13 and 30 |
| Decommissioning a node of 1,500 replicas | 52 s | 85 s |

Each flush of scattered writes still costs a share of a compaction. Only a log in Pebble would avoid the flush.

## The directory

When seven nodes joined 72 on 8 cores, the directory's three nodes fell behind first, and its range turned calls away for 43 s. Each
replica move published four descriptors, each with two reads and a transaction. Only the last is published now, and a node rests eight
times as long as its last write took, so writes gather as the range slows. The next run's trace had 15 complaints of that range, none
among its longest. Splitting the directory would need a second level, and was not tried.

## Smaller findings

- A third of bulk splits took 5 s longer and ended uneven. A lease move had a replica change refused, and the dealer
  waited for the learner that this left to be dropped. It now goes on with that learner.
- The 480 lease moves a second were the workload's: it gave a move up when its target was the dead or the draining node.
- A lease move by itself cost three nodes 950 µs, over half of it wake-ups and system calls that traffic would share, and about 230 µs
  in Raft. The workload's listing of the range before each move cost more than the call that moved it, hence `MoveLease`.
- Listing one key's range scanned the directory and made a queue for 32,768 answers, and each replica's first lease read the
  directory twice. At 500 moves a second, both put the single directory range on the path of every move.
- A drain or decommission asked every range in the cluster every two seconds. It now asks those that the directory lists on
  the node, and all of them once at the end.
- A decommission test had failed once on two cores. Both such tests passed 180 runs each, three at a time on two cores, so the cause remains
  unproven. A neighbouring test showed one candidate, now fixed: a node that has just joined was unknown to the node that was asked.
- With 32 cores, 120 nodes miss the latency limits while twelve more fill: 23 and 135 ms at p99, on 23 cores for 5,000 requests a second.
  The small batches, the directory's relief and slower polling were the three attacks. A node with 40 requests a second batches nothing, and
  each move still forces a flush.
- One run with 132 nodes collapsed because the machine's 32 GiB ran out. The harness now takes `--memory`.
