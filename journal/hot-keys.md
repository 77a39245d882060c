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
