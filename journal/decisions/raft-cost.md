# What one entry costs

## The problem

A profile at peer size had no peak: event loops 25 to 32%, reads 20 to 27%, system calls 14 to 20%, the scheduler
8%, allocation 8%. Most of it was processor cache misses and wake-ups, not instructions. An entry cost eight
messages and four memtable inserts on each replica, at about 7 µs an insert.

## What was changed

| Change | Why it is safe |
|---|---|
| No message just to say that entries are committed: four messages an entry, not eight | The next entry says it, or a heartbeat after a second. Entries that followers act on are still announced at once |
| No log write for a new commit index alone | It goes with the next entries, which is what changes of replicas need |
| The applied index is saved every 64 entries, not with each | Rows and records are blind writes under fixed keys, so applying them twice does no harm. It is still saved with each change of state, before bulk work, before the log is cut, and on stopping |
| A busy loop takes one turn a millisecond | A quiet one never waits, nor does a contended key |
| The cache of newest versions is one block of huge pages with its own index, in place of Go maps | |
| No look-up of a new transaction's outcome | See [stored outcomes](outcomes.md) |

## Result

All of them together, `afd59ff` against `60156e1`, alternately three times on a quiet 32-core AMD EPYC machine:
three nodes on 12 cores, a million headers, the simple mix at 150,000 requests a second for 15 s.

| | Before | After |
|---|---|---|
| Row operations per core-second | 19,295, 19,773, 20,094 | 22,577, 24,198, 24,320 |
| Read p99, ms | 12.6–15.0 | 10.8–12.5 |
| Transaction p99, ms | 20.7–25.0 | 17.0–20.1 |

That is 22% at the median. The changes were not measured one by one.

## Wrong guesses

- We expected halving the messages to take a large share off the loops. Their time fell only in step with the
  total. The cost is in each turn, sync and packet, more than in each message.
- Pacing alone made the hottest key worse: see [hot keys](hot-keys.md).
- Saving the applied index lazily left stopped stores with data ahead of their index, which the simulator could
  not compare. A store now saves it when it stops.

## What is left

Memtable inserts are 6% and flushes and compactions 8 to 10%; system calls and the scheduler together are about
a third. Pebble's memtables and block cache are not on huge pages; one noisy run with them switched on through
the C library suggested a gain of about a tenth.
