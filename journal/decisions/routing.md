# Routing: shared packets, failover without timers, and doubt

The main job counts server CPU per request, and each request is its own call to the Go client. The
client must also leave a dead, paused or cut-off holder at once, and must never call a commit failed
when it might yet apply.

All figures are single runs of a few seconds on a 32-core Xeon virtual machine over loopback, while
other work kept its load average between 20 and 30. They show proportions, not limits.

## Batching

This is the first version. [Frames](frames.md) later replaced gRPC, and [the limit](batching.md) became 2 ms.

Each router has one gRPC stream to each node. The test node, in a process of its own with 4 cores,
answered every read at once with a 256-byte row, over 65,536 ranges. `BenchmarkGet` in `internal/node/kvservice`
is the same set-up in one process.

A lone call cost that node about 250 µs, and a call in a full batch about 3 µs. So the size of a batch
decides the cost, and the question is when to send one.

| Rule | 16 callers, calls/s | 256 callers, calls/s | Node CPU a call at 50,000/s | at 150,000/s |
|---|---|---|---|---|
| With 8 calls waiting, hold a batch until some answer comes | 21,000 | 124,000 | 17.6 µs | 7.1 µs |
| Also, after a batch of 12, hold the next for 1 ms | 9,800 | 90,000 | 10.4 µs | 4.7 µs |
| **Also, after a batch of 8, hold the next until it is as large, for 1 ms at most** | 28,000 | 159,000 | 10.2 µs | 4.6 µs |

The first rule was a wrong guess: a node with time to spare answers so quickly that batches stay small.
The second makes callers in a closed loop wait for company that cannot come. The third costs them
nothing, since the same callers refill the batch at once, while independent arrivals grow it to a
millisecond's worth. A lone caller never waits.

Between the first two rows, callers also stopped encoding and registering their requests under the
stream's lock, where a profile showed a fifth of the client's CPU going to lock and unlock. They now
queue a pointer.

With the last rule, one router and three such nodes:

| Callers | Calls/s | Client CPU a call | Node CPU a call |
|---|---|---|---|
| 1,024 | 595,000 | 11 µs | 4.6 µs |
| 4,096 | 961,000 and 1,145,000 | 9 µs | 2.9 and 3.2 µs |

One stream alone reached 330,000 calls/s. One goroutine decodes its responses and wakes their callers,
which is the likely limit.

On the node, one worker submits a whole batch, and the responses leave together. A batch that is not
done in a millisecond sends what it has and calls in another worker. That keeps cached reads on one
goroutine, and stops a disk read from holding those behind it.

## Failover

Calls have no timers. One ticker in each router pings nodes that owe an answer and have said nothing
for a tick, and takes their calls away after about half a second. It counts ticks, so a client that was
itself paused blames nobody.

- A call then goes in rounds over the range's replicas. If one names a holder that the client cannot
  reach, it is asked to forward. It makes one round and does not wait, so a forwarder on the wrong side
  of a partition cannot keep the call.
- While a range has no holder, one call polls and the others wait for it. Otherwise every call that
  piles up in those two seconds would poll the surviving nodes.
- Silence is not enough. A node whose disk hangs answers pings, and in the first version would have kept
  a read until its deadline. A request is now also sent again after 2.5 to 3 s. Both limits double each
  time that a call meets them, so a slow network or disk still finishes.
- A rule that shunned a holder which had said "nobody holds this" was dropped. The store keeps such a
  request for only 250 ms, and shunning would have prolonged every short lapse of support.

On three real processes with 203 ranges and 256 callers, one in 16 of them writing, no call failed. The
slowest took 2.18 s when a node was paused, and 1.86 s when one was killed.

## Doubt

A copy of a request is in doubt from the moment it is encoded for the stream until it is answered. A
copy that never left the queue, or was redirected or refused, is not. That one flag decides three things:

| Case | Without doubt | With doubt |
|---|---|---|
| A commit runs out of time | `unavailable` | `outcome_unknown` |
| A commit is refused | The refusal is returned | The transaction is first barred at its anchor. A caller's own ID is sent again instead |
| An anchor refuses a coordinator | The parts are aborted | The attempt is first barred |

Always barring would be simpler, but costs a replicated write for every conflict.

A coordinator hands a transaction back after 2 s, and later for a large or old one. It keeps nothing,
and one that has been cut off would otherwise hold its client while answering every ping.

## Now

Waiting out the clock bound takes 250 ms. Asking each of 201 ranges took 6 to 12 ms, and assumes nothing
about clocks. `Now` asks the ranges, starts the wait as well after 50 ms, and only waits beyond 4,096
ranges. It asks the ranges that anchor callers' own IDs too, since such a transaction takes its
timestamp there and may be above every user range's until its parts are resolved.

## The directory

This design has been [replaced](directory.md).

Rows are keyed by a range's end, so one forward scan finds a key's range and its neighbours. Lookups
try the node's replicas and cache before the rows, and every member's replicas after them. Requests
thus go on without the directory's range. A lookup that reads the rows publishes whatever it knows to
be newer, which repairs the row of a holder that died between a split and its publication.
