# Assumed adds: the last commit is the proof

## The problem

A run that reads early must see what some transactions, run in turn, make of one snapshot (P2, X8). [1405](../bugs/1405-early-read-past-a-false-condition.md) broke that:
a run saw the write of a commit whose add could succeed in no state, since its counter was full or no number. The fix hid every commit with an untried add.
A hot key whose transactions add then kept [4 to 52%](../bugs/2126-hot-key-that-adds.md) of its rate.

The promise is not that the commit will succeed. One with a stale read in another range is shown, and then fails. It takes only one snapshot in which the whole chain succeeds.

## Options

Only the first and the last were built. The others were judged by the waits that they leave in a turn.

| Option | A turn holds | Verdict |
|---|---|---|
| Wait for the prepares | A round of replication | The old rule. It is still what happens where nothing is known |
| Show the write once the counter's holder has tried the add, before that is durable | A round trip between nodes | A client could still not hand the key from one run to the next |
| The client reads the counter with the lock | For each batch, a wait for the counter's undecided parts | Those are the chain's own, so a handle with one caller gains nothing |
| Remember for a time which counters were numbers | Nothing | Two counters, seen at two times, may never have been numbers together. A put that was acknowledged long before the chain began would be missed |
| **Assume an add if the commit that the transaction read early made one to the same counter** | Nothing | Chosen |

That commit's state has both the hot key's value and the counter. A transaction that reads only that value succeeds there, and leaves another such state.
So each chain goes back to a commit whose adds were really tried, and which was not yet durable when the next one read it.

1405 had turned this down because a put of the counter can come in between. It can, and it dooms the chain. But the chain still succeeds in the state before the put, as one with a stale read does.

## What must come with it

| Rule | Otherwise | Test |
|---|---|---|
| The add left its counter within 2<sup>62</sup>. A vote says so, and the coordinator tells the anchor | The last add that fits would vouch for one that overflows | `TestNoRunSeesACountPastAFullCounter`, `TestWhichSumsLeaveRoom` |
| A commit that finds less room ends the assumption for all behind it | A queue that never empties would carry it up to the overflow. Now at most a chain and a batch follow: 320 adds below 2<sup>49</sup> | `TestCommitsBehindOneThatFoundLittleRoomShowNoCounter` |
| Only the very commit that was read counts, and only for its own counters | The snapshot would be old, or there would be two | `TestNoRunAssumesACounterThatWasSpoiltBeforeItsChain`, `TestNoRunAssumesAnotherCounter` |
| Neither the transaction nor a run that sees it reads another key | That key may be newer than a put of the counter, and tell of it | `TestWhichAddsAreAssumed`, `TestWhatIsHandedOverAfterAnAdd`, `TestCommitThatAssumesAgreesWithNoOtherRead` |
| An early read names only counters within the caller's remit | It would give away others' keys (W3) | `TestLimitedCallerLearnsNoCounterOfOthers` |

Nothing stored changes. The three new fields only permit, so beside an older node or client the old rule holds.

## Results

`TestHotKeyKeepsItsRateWhenItsTransactionsAdd`: commits a second of simulated time, from 32 callers on three nodes, with a latency of 1 ms. One run each, before and after.

| | No add | Counter in the key's range | In another range |
|---|---|---|---|
| One handle | 3,394; 3,334 | 458; 3,362 | 149; 1,726 |
| Eight handles | 1,729; 1,726 | 501; 1,737 | 149; 1,473 |
| Eight handles, plain `Get` | 1,744; 1,709 | 485; 1,710 | 149; 1,391 |

One handle's 32 callers are bound by the time of a commit, which a part in another range doubles.

## What is left

A transaction that reads a second key, or whose counters the one before it did not add to, still costs its key a round of prepares. So does one that follows a transaction with no add.
To cover those, the anchor would have to know over which times each counter had room, and intersect them with the times at which the reads hold.
