# Hot keys: no dirty reads, so shorten the cycle

## The problem

Writes follow a Zipf 0.8 law, so among a million headers the hottest takes 1.3% of all transactions. That is
more than 1%, so it alone decides the p99. Locking reads take turns, and a turn lasts from one grant to the
next: reply, the client's function, commit, replication. At 400,000 requests a second the key needs 380 turns
a second. We saw it as waits of 7 to 20 s once batching had stretched a turn to 7 ms.

## Options

**Show the next locking read the write that is still in flight.** A turn is then one round trip to the client,
with no sync in it. Rule X5 allows it, if the commit checks that the version it read really applied. It is the
only way we know to reach the target of 2,000 interactive commits a second on one key, since a sync alone takes
0.3 ms on the test machine.

We did not build it. The caller's function would see a value that may never commit. The client could confirm it
before any error is returned or any other key is read, but it cannot take back what the function did with it,
and "a read as of T never changes its answer" would need an exception. Both checkers record such reads, and would
have had to be loosened to let the feature pass. One-shot transactions, which run no caller's code, do use
writes in flight.

**Let contended work skip all batching.** Chosen. When a lock passes to a waiter, the range is *urgent* until its
next tick: its loop takes a turn at once, its messages are sent at once, and followers do the same. A key's queue
is bounded at 512, beyond which callers get `overloaded`.

This keeps the limit in place: the rate of the whole workload cannot exceed about 1,070 divided by the seconds
that a turn takes. [The performance page](../docs/performance.md) has the measured rate for one key.

## Against optimistic retries

`17b676d` makes `GetForUpdate` take no lock, and `f9bfd59` takes that back. It ran alternately with `f98f699`, three
times each: three nodes on 12 cores of an AMD EPYC machine, a million headers, the simple mix at 150,000 requests/s for 10 s.

| | Row operations per core-second | Transaction p99, ms |
|---|---|---|
| Locking reads | 23,933, 22,709, 27,026 | 13.5, 32.6, 21.4 |
| Optimistic retries | 21,557, 23,969, 26,426 | 35.1, 70.7, 27.0 |

CPU is the same within the noise. Locks gave the lower p99 in each pair, though the ranges overlap, and on a single hot
key they gave 950 commits a second against 570 (one run each, in-memory disks, a busy machine). They stay. Rates near
the peak, where the lock's queue is the limit, were not compared, and might favour retries.

Across machines the difference is plain. Three nodes on four-core virtual machines, the load on a fourth, 100,000 headers,
whose hottest takes 2.2% of the transactions; three runs of 5 s in turn, with that one line changed in e7077aa's client:

| Requests/s | | Row operations per core-second | Transaction p99, ms |
|---|---|---|---|
| 60,000 | Locking reads | 36,900, 46,600, 46,000 | 24, 18, 18 |
| | Optimistic retries | 40,000, 43,600, 44,800 | 174, 232, 38 |
| 120,000 | Locking reads | 69,600, 68,300, 56,000 | 21, 18, 21 |
| | Optimistic retries | 51,100, 60,900, 45,600 | 1,737, 1,278, 1,589 |

## Where a turn's time goes

Timers in the holder split the turn in two, on an eight-core virtual machine with the client on loopback.

| Median, µs | From the grant until the commit arrives | From there until the next grant |
|---|---|---|
| 16 clients on one key, and nothing else: 1,934 commits/s | 93 | 400 |
| The simple mix, on two cores that are nearly full | 180-900 | 1,700-15,000 |

The second row is rough: it also counts the pauses in which a key had no queue. So about four fifths of a turn
is replication, and what could be tried in the client is small beside it:

| Idea | Outcome |
|---|---|
| The grant and the commit wait for nothing | Built. An urgent request leaves in a frame of its own, ahead of the client's round, and the goroutine that reads it at the node also serves it. Before, it took the whole queue along and passed through a worker |
| Hurry only keys with two or more waiters | Built. Every hurried turn costs all ranges a sync and some packets, and a single waiter is soon served without. Its gain in CPU was not measured apart |
| One client's transactions take turns in the client, or a commit's reply carries the next grant | Not built. The grant already leaves when the reply does, so the turn would have the same hops |
| Send the value ahead, and confirm it | Not built. The confirmation is as slow as the value |

With all of that, and the store's urgent queue, the same machine gave 1,751 commits/s (1,591-1,795) at 0217f92. A slower one gave 1,033
against 921 before. The target of 2,000 is missed: what is left is one round of replication with its sync.
