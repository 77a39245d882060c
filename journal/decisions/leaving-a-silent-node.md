# Leaving a silent node

## The problem

With [permits](slow-machines.md), followers replace a holder in about 60 ms, but only where a request asks them to. Its callers knew nothing of that. A router left a silent node after 400 ms, and one that
still answered pings after 2 s, at four ranges a second. A coordinator waited for two missed heartbeats, and the part of a dead one held its keys for 500 ms.

## Options

| Option | For | Against |
|---|---|---|
| Take a node for silent after 20 ms, and send all its requests to followers | One constant | Each stall of a starved node doubles its requests, and puts every commit in doubt |
| **Leave the requests where they are, and inquire after each range** | One small request for a range, however many wait. Nothing is sent again unless its lease has left, so A4 stands | One more round trip after the election |

The second is the old search for overdue requests, made quick. It has one timer for each stream, which also sends hedges.

| The node | A small request is overdue after | Inquiries a second | False alarms a second |
|---|---|---|---|
| Has left a ping unanswered, or has said that a range has no holder | 10 ms, or at once if that is known | 200, and 64 more for each lease that has left | 1, after the first 12, [for each of three signs](../bugs/3020-false-alarms-used-up-inquiries.md) |
| Speaks | 30 ms, or six times the median | 40, and 2 more for each | 1, after the first 4 |

An inquiry is a false alarm if the node speaks meanwhile, and keeps its lease.

A node's router and its courier also go by the store's own verdict of silence. A holder asks about a part that has been in the way for 30 ms, and the anchor bars it if its coordinator has lost the lease.

## Results

`TestTransactionsLeaveASilentNode` makes 300 transactions a second on six simulated nodes, with round trips of 0.8 ms. These are the slowest of one run, in ms. Without permits each is about 1,800.

| Transactions | Pause | Cut off from its peers | Kill |
|---|---|---|---|
| Lock one key | 44 | 67 | 42 |
| The same, and write in another range | 75 | 199 | 97 |
| Add to one counter | 77 | 91 | 73 |
| Two ranges, under own IDs | 135 | 98 | 81 |

Over 15 runs, about one fault in twenty had a call of 150 to 230 ms, which waited for a part and then for a tick of its holder.
A commit that has added to a counter, and whose answer is lost, takes 255 to 290 ms: its repeat waits out the clocks (X17).

In the [small main job](hedged-reads.md#under-load), on shared cores, permits and these changes took the transactions' p99 from 1,614 ms to 90, where the calm seconds had 77. Reads had 31 and 30.

The main job at machine size then ran six times, with permits, and with hedges off and on in turn. **Only the first run counts, and it had no hedges.** The machine's host took about 10 to 14 of its 32 cores in the others, which all fell behind for good or were stopped.

| That run, in ms | p50 | p99 | p99.9 | Slowest |
|---|---|---|---|---|
| Reads | 4.2 | **9.9** | 36 | 2,040 |
| Transactions | 16.9 | **42.5** | 116 | 1,671 |

It did 42,700 row operations a core-second. The p99 in the kill's second was 90 and 131 ms, in the cut's 23 and 123, and in the healing's 23 and 147. A few calls still waited for 1 to 2 s, in the cut, at its end, and once when calm. [Those were traced later](cut-and-return.md).

## Wrong guesses

- **Limits for each router bound the cost.** With the 200 handles of `test/overload` on starved cores, three times the load left no call prompt 5 s later, in most runs. Inquiries and the streams' timers took a fifth of the process's CPU,
  and its calls [piled up on their context's mutex](client-backlog.md#holding-back-stays-for-dear-calls). The limit on false alarms was not enough alone. So a process that is behind also looks at each stream only
  once in as many milliseconds as it has streams. In a burst's first 4 s that left 1,000 to 3,200 looks of over 30,000, and 14,000 to 25,000 calls reached their windows in place of 2,300 to 4,200.
- **Any request whose lease has left can be sent again.** That is safe, but a node that has handed the lease off still coordinates its commits, and a relay follows the lease itself. The second copy got in the first one's way.
  In `TestHotKeysBacklogWaitsNoLongerThanTheFailover`, 6 of 36 failovers then took 3.6 to 4.6 s. With both left alone, none of 72 took over 2.7 s. A node tells of a handoff in its next batch, and one that has lost a lease unawares does not.
- **Each moved lease shows a failing node.** On overloaded cores, ordinary handoffs then earned one process 2,000 inquiries a second.
- **A holder would ask about a part at its next tick.** A range in a steady flow has one only every 200 ms.
- **Hedges change nothing for jobs.** A read that waited used to make the nodes find the owner of an import silent. Without that, its keys took up to 3.7 s. An owner that has missed a renewal now has 400 ms to answer, and not 1.4 s.

## What stands in the way

- A client's first connection to a frozen node, and a lookup or a question for the time that is under way there, also take 400 ms. Later ones avoid that node.
- A request that a relay passes on is left to the relay, so a frozen relay costs 400 ms.
