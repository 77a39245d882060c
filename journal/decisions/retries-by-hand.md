# Programs that retry by themselves

## The problem

A program that loops over `Begin`, `Get`, `Put` and `Commit` got a fifth of the rate of `Update` on `transfer`, and some of its calls took seconds.
We expected a storm of retries. The simulator showed 1.17 runs a commit: such a `Get` already queued for keys that its client knew to be contended. The losses were elsewhere.

- **A retry was a newcomer.** One that reads a warm key and then the hottest waits about 200 ms for the second. The first has changed by then. Its retry joined the end of the same queue, and lost again ([2760](../bugs/2760-retries-from-begin-starved.md)).
- **A second read took three round trips with the lock held:** one to hear that the key had a newer version, one to read that, and one to check the earlier reads.

## What each change gains

All figures here are from the simulator: three nodes, 64 callers on 16 handles, 0.12 ms a hop, and syncs of up to 1.4 ms. Each is one run of 1.5 or 3 s, and a repeat can differ by a tenth.

| Commits a second; the longest call, ms | `transfer` | `trio` | `pair` | Four keys from Zipf 1.0 |
|---|---|---|---|---|
| Before | 1,504; 2,385 | 1,216; 169 | 395; 2,325 | 696; 2,511 |
| After | 1,817; 271 | 1,240; 98 | 405; 199 | 878; 399 |
| `Update` | 7,176; 45 | 1,546; 298 | 487; 316 | 2,373; 271 |

- A locking get that meets a newer version now answers with the present at once. With `GetForUpdate`, which hardly ever retries, that took `transfer` from 1,514 to 1,823. So it is nearly all of the gain in rate. It is in the node, so Python and Java have it too.
- A transaction that loses leaves its age and its contended keys in the client. The next one that begins with the same read takes them over, and one with the same context comes first. That is the gain in the longest call.

## What stands in the way

No read of such a program may be early, since it may act on what it sees. So the hottest key's turn holds ten hops and both rounds of a commit across ranges.
With 64 callers on one key, a turn took as long as a lone caller's whole transaction: 619 and 632 a second, with no latency and syncs of up to 1 ms. At the table's settings it is 3.07 ms.
The hottest account is in 16% of transfers, so **`transfer` cannot pass about 2,050 there, and has 89% of that.**

| Option | Verdict |
|---|---|
| Fail a first run on purpose, and [replay](replays.md) the retry | Without an early read, the turn would hold the same round trip for the other key. A program with few retries, or a long pause before each, would suffer. Not built |
| Check the earlier reads while the last commit replicates | Saves one round trip in half of the turns, or 4%. Not built |
| Call a key hot by its heat, and not only by its queue | 1,774 against 1,728, and 1,259 against 1,228 for `trio`: noise. Not kept |
| [A staged commit](one-round.md), whose anchor is free after one round | The only way to a much shorter turn. It is a second protocol. Not built |

Over HTTP without locks nothing tells a node that a read belongs to a transaction. Such callers got 1,495 and 996 with 0.3 ms before each call, and their longest calls took 1.7 and 1.3 s. That is unchanged.

## On real cores

`trio` through `Begin` had once seemed to lose 40% against `7f87533c`. **It has not.** These are commits a second from 64 callers, in five runs of 1.5 s in turn, on an idle 32-core AMD EPYC machine.

| | `7f87533c` | With the changes above |
|---|---|---|
| `trio/begin` | 1,197; 1,324; 1,371; 1,422; 1,179 | 1,436; 1,293; 1,401; 1,247; 1,200 |
| Its p99, ms | 136; 120; 121; 102; 148 | 84; 82; 75; 86; 84 |
| `transfer/begin` | 1,861; 1,914; 1,920; 1,878; 1,461 | 2,119; 2,094; 2,195; 1,773; 1,595 |
| Its p99, ms | 603; 534; 521; 489; 732 | 199; 249; 207; 237; 264 |

The host caused that loss. It took 48 core-seconds during the last round, and [a neighbouring run](assumed-adds.md#what-a-far-counter-still-costs) of `trio/begin` then made 409. A turn is a chain of a dozen wake-ups, so any core that is away stops the key.

**Only one round would reach PostgreSQL,** which makes about 3,900 and 1,950 there. In the simulator, with 0.12 ms a hop and syncs of up to 1 ms, one run each:

| | `transfer/begin` | `trio/begin` |
|---|---|---|
| `7f87533c` | 1,781 | 1,473 |
| Now | 2,233 | 1,514 |
| An unsafe bound for one round: parts vote before they are durable | 3,439 | 2,291 |

There are 1.05 and 1.11 runs for each commit, so no storm is left to remove. Even the bound leaves `transfer` a tenth short, and [a safe design](one-round.md) would gain less. It was not built.

## Other shapes

We tried about 20 shapes with settings, scans and counters beside the keys, through `Update`. Most of the slow ones paid two rounds a turn for no reason.

| A hot key, and | Before | After | Why |
|---|---|---|---|
| A setting, read first | 353 | 4,010 | The answer that told of the queue was the one without rows, so the client never learnt of it ([2761](../bugs/2761-setting-beside-a-hot-key.md)) |
| A setting, read afterwards | 357 | 4,023 | Only a second *locking* read led to a replay |
| The same on keys from Zipf 1.0 | 3,305 | 15,353 | |
| A key that its value names | 359 | **327** | The replay reads the wrong key, and is wasted. On keys from Zipf 1.0: 3,397 and 3,009 |
| A second account and a counter | 445 | 3,846 | [Assumed adds](assumed-adds.md#beside-other-reads) |
| A scan of its newest events, to which it appends | 359 | Unchanged | The scan would have to see the chain's writes early. Not built |
