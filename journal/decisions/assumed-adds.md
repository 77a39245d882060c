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

`bench hot --systems waybill --duration 1s --rates 200`, three runs in turn. The nodes and callers shared four cores of a very busy machine, whose host took at most 0.3% of its time.
`add-near` has the counter in the key's range, and `add-far` in another.

| Case and handles | Callers | Before | After |
|---|---|---|---|
| `no-add/1` | 16 | 4,682; 5,997; 5,614 | 5,551; 4,963; 5,836 |
| `no-add/1` | 256 | 12,518; 18,176; 19,043 | 16,953; 14,951; 16,368 |
| `no-add/16` | 16 | 2,269; 2,731; 2,375 | 2,404; 2,558; 2,340 |
| `no-add/16` | 256 | 10,245; 13,695; 12,993 | 12,110; 10,947; 13,518 |
| `add-near/1` | 16 | 1,864; 2,742; 2,703 | 5,490; 5,601; 5,573 |
| `add-near/1` | 256 | 2,162; 2,783; 2,660 | 14,705; 17,218; 18,148 |
| `add-near/16` | 16 | 2,300; 2,328; 2,003 | 2,339; 2,473; 2,350 |
| `add-near/16` | 256 | 1,921; 2,361; 2,192 | 10,198; 11,230; 12,075 |
| `add-far/1` | 16 | 537; 773; 564 | 2,011; 1,755; 2,077 |
| `add-far/1` | 256 | 486; 574; 575 | 6,115; 5,060; 6,166 |
| `add-far/16` | 16 | 582; 611; 588 | 1,460; 1,816; 1,716 |
| `add-far/16` | 256 | 617; 494; 648 | 6,129; 6,849; 6,876 |

The stress test that found the bug has one handle. It ran for 3 s a case, in turn with `c0f6c2cb`, which had bug 1405, on the same cores. The host took at most 0.1%.

| Counter | Callers | `c0f6c2cb` | After | Ratio of medians | That ratio when the bug was found |
|---|---|---|---|---|---|
| On another node | 16 | 3,357; 3,142; 2,765 | 2,871; 2,583; 2,599 | 0.83 | 0.17 |
| | 256 | 8,232; 8,458; 9,047 | 7,224; 7,496; 7,159 | 0.85 | 0.04 |
| In the key's range | 16 | 6,734; 6,962; 6,645 | 6,788; 6,380; 6,522 | 0.97 | 0.52 |
| | 256 | 22,348; 21,398; 18,895 | 20,280; 18,575; 21,695 | 0.95 | 0.11 |
| None | 16 | 7,933; 6,717; 6,646 | 6,028; 6,177; 6,227 | 0.92 | 1.3 |
| | 256 | 24,129; 23,975; 21,306 | 25,148; 21,652; 20,677 | 0.90 | 1.1 |

With no add, the medians are up to a tenth lower in both tables. These runs cannot tell that from noise, and it has not been timed on a quiet machine.

The simulator's hot lists make no adds. With an add put into most of their turns, for one trial, 40 seeds passed. Three seeds that were counted assumed 0, 4 and 6 adds, so that is weak evidence.

## Beside other reads

At first a transaction that read a second key, or followed one with no add, still cost its key a round of prepares. Now the proof has a time: that of the last decided commit which added to all its counters.
Each commit since has built on the one before, so they all succeed, in turn, in that commit's state. The anchor already told a replay up to when its other rows may have been written (X8). That bound now is no later than the proof.
This replaces the fourth rule above. No field is new: an answer with `roomy` says that the bound was lowered, so a client beside an older node keeps the old rule.

| Rule | Otherwise | Test |
|---|---|---|
| The chain's other rows, and those of a run that sees it, are no newer than the proof | One of them could tell of a put of the counter | `TestNoRunSeesAnAddToAClosedCounter`, `TestCommitThatAssumesAgreesOnlyWithRowsOfItsProof` |
| A proof's time moves up only along commits that built on it | A stranger in between may have read anything | `TestProofAdvancesOnlyAlongItsChain` |
| At most 64 commits in a row pass on a counter that they do not add to | A put of it would go unnoticed for ever | `TestWhichAddsAreAssumed` |

Commits a second in the simulator, [as here](retries-by-hand.md#what-each-change-gains), one run each. The last column is of the same shape with no add.

| | Before | After | No add |
|---|---|---|---|
| One hot key, and every second transaction adds | 1,798 | 10,401 | 11,500 |
| One hot account, any other, and a counter | 445 | 3,846 | 3,900 |
| `transfer` with a counter | 2,756 | 8,105 | 7,200 to 10,400 |
| The same, and every second one adds | 4,583 | 9,173 | |
| One hot key, and one of three counters | 733 | 753 | 11,500 |

## What a far counter still costs

With 256 callers, a counter in another range was 28% slower than at `c0f6c2cb`, and one-shot adds 16%. The simulator, where CPU is free, showed no loss in either: 61,000 against 49,000 commits a second, and 175,000 against 165,000. So both are CPU. Profiles found two wastes.

| Change | Share of a node's CPU before |
|---|---|
| A new part was compared in full with each of the chain's, since one anchor has one slot. Parts of one anchor that only add now pass at a glance | 17% at the counter's holder |
| Each urgent prepare, and each answer, was a packet. Those of a burst now share a parcel, which leaves once the waiting tasks have run | 10 and 13% at the two holders |

Commits a second on an idle 32-core AMD EPYC machine, in five runs of 1.5 s in turn. The last three rows have the first change. The host took 48 core-seconds from their last round.

| | One handle | 16 handles | `transfer`, 64 callers |
|---|---|---|---|
| `c0f6c2cb` | 9,329; 8,075; 11,683; 7,887; 8,740 | 9,861; 8,643; 10,189; 10,447; 9,021 | |
| A packet each | 8,242; 7,721; 7,786; 6,392; 5,258 | 9,639; 8,455; 8,601; 7,949; 4,143 | 7,595; 6,530; 7,509; 6,242; 6,043 |
| The first of a burst at once, and the rest together | 7,857; 8,007; 8,839; 7,083; 6,583 | 10,323; 8,715; 10,014; 8,211; 7,713 | 6,781; 6,231; 6,343; 5,939; 1,607 |
| **All together** | 7,265; 8,226; 10,137; 6,920; 7,940 | 9,054; 8,805; 11,729; 7,713; 9,822 | 7,635; 7,666; 6,639; 6,139; 7,093 |

The chosen row is 9 and 8% below `c0f6c2cb` by the medians. Its lead over the other two is within the noise, so the profile decided. The first change was not timed against its absence there.

The nodes' CPU for a commit, in µs, on four crowded cores. The last column has other work on requests too.

| | `c0f6c2cb` | Before | After |
|---|---|---|---|
| A far counter | 209; 221; 246 | 311; 287; 320 | 270; 263; 276 |
| One-shot adds | 44; 30; 29 | 37; 38; 38 | 33; 34; 36 |

A far counter's holder is also told of each commit's timestamp before the caller is (X17). That third request is probably much of the rest, but was not timed alone.
One-shot adds use neither change. On the idle machine they made 52,700 a second by the median of 15 runs (39,700 to 62,700), against 64,300 (53,700 to 71,000). Their profile is flat, and we found no one cause.

## What is left

Transactions that add to different counters still cost their key a round of prepares, since no one commit shows that all have room.
A part keeps puts from its counter between its vote and its commit. So the anchor could join the counters of commits whose times overlap, but that would reach only three or four.
To cover any number, a replay would have to read each counter past its undecided adds.
