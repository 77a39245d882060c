# Replication and handoffs without etcd's Raft on the path

## The problem

With 16 ordinary clients, the ledger mix at 50,000 requests/s and 500 lease moves a second, stepping and polling Raft
took 11.4 of 77.5 profiled core-seconds: about 100 µs for each entry on its three replicas. Little of that was
instructions. A range is touched ten times a second, so each of the dozen objects behind a `RawNode` was a miss in the
processor's cache, and its messages and entries are trees of pointers that `appendEntry` clones by reflection.
A handoff was a whole election, with four syncs in a row.

## Options

| | For | Against |
|---|---|---|
| A Raft of our own | One implementation, no switching | Elections and joint configurations are where Raft's bugs have been, and ours are tuned to etcd's behaviour. Not built |
| A fast path that keeps a `RawNode` and updates it later | No replayed election | The node's unstable log remembers an offset that only a real append moves. Ruled out by reading |
| A frame for each pair of nodes, with one acknowledgement | Fewest bytes | Both ends must be in the same mode, and the leader must touch each range to commit anyway. Messages already share packets. Not built |
| **A steady state machine that speaks Raft's messages, and a `RawNode` only when needed** | Each replica switches by itself; the wire does not change; a steady range keeps no node in memory | A leader's node has to be taken through its election again |

## Result

The same load, one run each on a busy 32-core machine: stepping and polling fell from 11.4 to 4.9 core-seconds. Of 7,545
handoffs in 15 s, about 110 ended in a node being started for the leader.

**The total hardly moved:** 12,200 against 12,700 row operations per core-second, while the reads' p99 fell from 340 to
17 ms. The nodes spent what they had saved on smaller batches. Nothing that makes work cheaper shows in the figure until
[packets and threads are paced](pacing.md).

## What testing found

`TestRandomHistoriesAreSafeAndEndSteady` switches replicas between the two at random, under loss, repeats, reordering and
crashes, and checks on every poll that a term has one leader and that what commits is on a majority of disks.

- Two of 5,000 histories had one replica lead the same term twice. That was not the new code. With asynchronous writes,
  etcd's Raft asks for votes before its own term is durable, and two others' votes elect it without its own. A crash then
  takes it back a term. Dropping messages of earlier incarnations had hidden this. Requests for votes now wait for the
  sync; 20,000 histories then passed.
- A leader that hands off no longer waits for its successor to acknowledge the last entry, so a successor that had just
  restarted cost a second. The old leader now campaigns as soon as the successor's support epoch changes.

## A wrong guess

The first design for starting a leader's node replayed the unsynced tail of the log into it, so that it would not count
entries that were not durable. It is enough not to poll the node until they are (R8): whatever it has committed too early
is true by then, and nobody has heard of it.
