# One beat for a store, and a way past it

[The reactor](reactor.md) has since taken the loops off the beat, which now paces only syncs and packets.

## The problem

At machine size and 80,000 requests/s, a third of a node's CPU did not depend on the number of entries: syncs,
packets between nodes, and the wake-ups around them. Each event loop held its batch for up to 1 ms and each lane for
up to 2 ms, by the rule in [batching](batching.md). A commit met six such holds, and none was in step with another.

Unless they say otherwise, the figures below come from two clusters side by side on the same 12 cores of a busy
32-core AMD EPYC machine, so that both met the same noise: the ledger mix, quiet, 1,500 ranges, 80,000 requests/s. They are
single runs. The closed loop is callers that each put one row after another, for 1.5 s, twice.

## Options

| | CPU against the old rule | Closed loop, thousands of puts/s: 16, 64, 256 callers |
|---|---|---|
| The old rule | | 12–14, 14–19, 51–59 |
| One beat, whose gap grows with the last batches (`e4969de`) | Not shown: both clusters were overloaded | 10–12, 10, 26–28 |
| A gap for new proposals only, so that all that follows comes in batches (not committed) | The same | 12–15, 14, 38–41 |
| The same, forced into long gaps | 15% less than unforced | Not run |
| **One beat with a fixed gap, and a governor** (`c72a53a`) | **15% less** | **12–15, 33–36, 62–68** |

A gap that grows with the batch has two stable states. Counting showed the store stuck in the wrong one, at 4,000
turns and 1,500 syncs a second with three entries in each. Lowering the threshold got it out, to 320 turns, and
would have done the same to every closed loop, which cannot fill a batch however long it is held.

Nothing that a store can see tells the two kinds of load apart: 16 waiting callers and 20,000 independent writes a second
have the same rate and the same number in flight. Only the response to a gap does. So `pace.Governor` measures 200 ms
without gaps, tries them, and keeps them if the rate stays within a fifth.

**What it costs.** Under open load the median transaction takes about 12 ms instead of 8. The first threshold was far too
low: at 15,000 requests/s the p99 went from 6 to 18 ms, to gather three entries a turn. A gap must now gather eight.
A closed loop is slowed for [30 ms](../bugs/910-gaps-halved-waiting-callers.md) now and then, at most every 4 s and in the end once a minute.

## Urgent work

The hottest key's turn decides the p99, and under load its entry waited for a whole turn of the loop four times: to be
proposed, appended, acknowledged and applied. Urgent events now have their own queue, and a turn goes in steps of 32 events
with a look at that queue between them. `e7077aa` against `30b0551`, alternately on a quiet 32-core AMD EPYC machine at peer
size, 4 s a rate:

| Transaction p99, ms | Before | After |
|---|---|---|
| 250,000 requests/s | 19, 93, 20 | 22, 22, 22 |
| 350,000 | 136, 307, 63 | 129, 32, 25 |
| 450,000 | 1,147, 979, 614 | 1,729, 1,393, 401 |

The median transaction is 2 ms slower, since urgent turns no longer take everyone else along. At 450,000 the cores are
full, and nothing helps.

One trap was seen before it was run. Keeping a step's log writes back until the end of the turn would let a replica
look in the log for what Raft had already handed over, as it does to learn a commit from a refused vote and when it reopens after
a snapshot. So writes enter the log at once, and only the sync waits (`Log.Add`).

## Acknowledgements

An entry used to visit its three replicas eight times: proposed, synced, acknowledged twice; and appended and synced on each follower.
A follower's acknowledgement then waited for its next beat.

Now the log's callback sends the acknowledgements, and the beat's own messages wait for it, so a pair of stores has one packet and each
store one sync for each beat. A replica learns of a routine sync only when something else brings it to the loop. That saves a commit one
beat, and the beat went from 1.5 to 2 ms. At 2.5 ms the transactions' p99 was 41 to 45 ms, too near the limit, since a hand-over waits for seven.

What a single acknowledgement for a whole frame could still save is the second follower's visit and the encoding of four small messages:
about 1.5% of the nodes' CPU, by the profile.

## Wrong guesses

- *Fewer, busier ranges would batch by themselves.* With 24 ranges instead of 240, Raft's share fell from 8.9 to 5.3%, and the
  total rose by 6%: the batches fell under the size at which the old rule held them.
- *Go's timers would keep a gap of 2 ms.* An idle process sleeps in whole milliseconds, and overshoots by up to one.
