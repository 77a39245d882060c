# A hot key's turn on a fleet

## The problem

On [30 servers](../measurements/where-the-time-goes.md), the hottest headers kept the transactions' p99 over 200 ms. We took a turn to be a round trip and a flush, and set out to remove the flush.

## The model

The simulator ran the 24 hottest headers at their rates on that fleet, from 870 commits a second down, with a fifth of them hand-overs. It had nine nodes, 32 handles, 1.5 ms a hop, and 64,000 other requests a second, so that the clients left gaps between their flushes.
The p99 is the latency that 1,220 transactions a second exceed, which is 1% of the fleet's. Cores cost nothing there. Each figure is one run of 3 s, or 1.5 s in the first table, in ms.

| | p99 | The hottest key's median | Of which waiting for the lock |
|---|---|---|---|
| As it was | 39 | 74 | 60 |
| With no hand-overs | 37 | 71 | 60 |
| With no other traffic, and so no flushes | 35 | 72 | 59 |
| With 2.5 ms a hop | 95 | 128 | 106 |

**The flush was a wrong guess.** A queued key's commits and answers already skip it, so a turn is one round trip. Once a key has more than one commit for each round trip, its lock goes round the clients, and a cycle is their number times that.
So the p99 rises steeply with the round trip. The fleet's 200 ms would fit a mean of about 7 ms, and its echo took 5.8 to 6.5 at the median and 29 to 51 at p99. We have not confirmed that there.

## What each change gains

| p99 | Direct | With relays | Six moves a second of the eight hottest leases |
|---|---|---|---|
| Before | 39, 39; 36, 38 | 73, 70 | 42, 44 |
| **A hot key's lock is asked for directly, and at once** | 36, 38 | 42, 42 | |
| **And a batch allows 3% for the rates of clocks, not 6%** | 38, 36 | 41, 39 | |
| In place of those, a key is hot from a heat of 64, whatever its queue | 37, 39 | | 45, 42 |
| From 16, and its lease stays eight times as long as its waiters wait | 36, 38 | | 41, 43 |

With relays the grant came back through the relay, in every turn. Clients use them once a node has over 48 streams. The request now skips the node's credit, but a client has only one for each hot key.
The last two rows gained nothing beyond the noise, and were not kept.

## Not built

- **Taking the lock from a client that stalls.** Suppose that hosts take 12% of the time, in spells of 9 ms. Passing the lock on after 8 ms would then save about 0.7 ms a turn. The batch that loses would run again one by one, which costs about as much.
- **A turn with no round trip.** The next value comes from a function in a client, so it must travel there and back. What remains is fewer client processes, shorter links, or a one-shot transaction.
