# Counters: let adds share their key

## The problem

`bench payments --shapes total` changes a header, writes an event and adds to one counter. It made about 300 commits a second, a third of PostgreSQL's rate.
The counter was a part, which kept it for three rounds of replication. As the anchor it did no better, since the commit queue prepared one commit at a time.

## What was tried

Commits a second from 16 and 512 callers. Each is one run of 2 s, with three nodes and the driver on four cores of a shared machine. Without a counter those gave 2,295 and 14,285.

| Design | One counter | Two of four |
|---|---|---|
| The counter is the anchor, and commits behind it prepare together unless their parts meet | 2,823; 9,582 | 495; 534 |
| Parts share the counter (X13) | 3,029; 3,449 | 1,690; 3,871 |
| The same with 65,536 slots in place of 4,096 | 3,305 at 512 | 4,666 at 512 |
| The same with 16,384, and two parts that only add compared by one number | 3,630; 6,076 | |

Both are kept. An anchor knows each sum at the commit, which a one-shot `Add` must return. But a transaction has only one anchor, so `tx.Add` is always a part, even in the anchor's range.

## Why slots

Two anchors could pick one timestamp, and a key has one version at each. We could have merged such adds into one version, but a feed or an audit would then lose a commit.
A part could refuse a timestamp, but only after the decision. So the anchor rounds up to a class of timestamps that the part knows beforehand, by 16 µs at most.
More slots would mean fewer parts that must wait for each other, but one anchor commits once for each round of the slots: 60,000 times a second now.

## Adds are in real-time order

A commit is acknowledged before its parts are resolved, so a later add whose anchor had a slower clock could lie below it ([900](../bugs/900-adds-out-of-real-time-order.md)).
It is now acknowledged only once its counters' holders know its timestamp ([K19](../bugs/K19-adds-out-of-order.md)).

**Not chosen.** A vote could wait for the decisions of the parts that voted before it came. But one stranded part would then stop every add, and two counters would make a circle of waits (X12).

## A wrong guess

We blamed clashing slots for the low rate at 512 callers. A profile showed a third of the nodes' time in comparing each new part with the hundreds on its key.
