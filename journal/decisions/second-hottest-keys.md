# Keys that are hot, but not the hottest

## The problem

`bench payments --shapes trio` reached half of PostgreSQL's rate, and `transfer` stopped growing at 2.2 times. A [replay](replays.md) passes on only its hottest key before that is durable.

We timed each step of a replay in the simulator, where cores cost nothing and other work cannot disturb: three nodes, 16 handles, 0.11 ms a hop and 0.7 to 1.3 ms a sync.
Its rates were then within a fifth of an idle machine's. With slower syncs, a `trio` spent 88 of its 110 ms in the queue for its cooler key.

## What was tried

Commits a second there, with no gaps between syncs. Each is one run of 1.2 or 2.4 s, and a repeat can differ by 5%. Each bold row includes those above it.

| | `transfer`, 64 callers | 512 | `trio`, 64 |
|---|---|---|---|
| Before | 6,776 | 8,498 | 882 |
| **Waiters for a part wake once it is written** | 8,068 | 10,864 | 1,116 |
| **One that holds other locks takes its last from one that has yet to read** | 7,782; 7,708 | 12,094; 11,519 | 1,362; 1,312 |
| **Each turn of a batch adds to the heat** | 7,808 | 11,970 | 1,398 |
| **Early readers pass a waiter that climbs** | 8,820 | 14,909 | 1,341 |
| In place of that, those that climb go one after another | 8,548 | 11,274 | 1,373 |
| In place of that, keys are locked first from a heat of 64, not 16 | 8,441 | 12,096 | 1,355 |

- [Written parts](written-parts.md) had helped only those who came afterwards. Whoever was waiting already, as all are on a hot key, slept through the third round. That is why they gained so much less than we had expected.
- One that climbs must wait until the key's commits are through. It kept the lock meanwhile, so nobody could build on them, and those behind it kept their own cooler keys idle.
- The holder saw one read for a whole batch, so the hottest key seemed cooler than it was. By itself that change is within the noise.
- A replay with two contended keys is now urgent. With the usual gaps between syncs, that took `trio` from 998 to 1,352, and left `transfer` at 8,061 and 11,409, from 8,100 and 12,336. It costs such a transaction packets of its own.

As a check on shapes that we had not tuned to, two of the same four keys went from 283 to 404 with the first three changes. Four keys from Zipf 1.0 lost a sixth with the table's last row. With all that we kept, and the usual gaps:

| | Four from Zipf 1.0, 64 callers | `hubs`, 64 | `depot`, 64 | One key and an entry, 64 | `transfer`, 16 |
|---|---|---|---|---|---|
| Before | 1,957, 1,965 | 6,654, 6,612 | 4,246, 4,262 | 9,978, 9,748 | 2,970, 2,947 |
| After | 2,730, 2,431 | 6,818, 6,682 | 4,257, 4,251 | 10,028, 10,745 | 3,100, 3,060 |

## What failed

- Letting every early reader take the lock away, even one that holds nothing, halved `transfer` at 64 callers. Letting them pass behind one that climbs cost a sixth. A bound of 48 in place of 16 gained at 512 callers, and lost elsewhere.
- At first the one who lost its lock did not join the queue. The lock then vanished with its count of passes, so there was no bound. Its test found that.
- A pause of 250 µs between syncs, so that a decision might catch the sync after its votes, showed nothing on a shared machine.

## Doomed runs

Under overload most runs without locks have lost before they commit. Each waited until the winner's part was stored, with its own other part in everybody's way. Now it conflicts as soon as that part is written,
and a part under a caller's own ID looks for a newer version before it waits for any. These are commits in 4 s of `TestNoCollapseOfThinClientsWithoutLocks`:

| | 12 callers | Three times the load |
|---|---|---|
| Before | 347, 358, 374, 393 | 239, 251, 265, 310 |
| The first change | 391, 431, 436, 462 | 325, 366, 408, 489 |
| Both | 405, 451, 489, 517 | 398, 421, 461, 512 |

In 24 more runs the median kept 90% of its best rate, and the worst 68%.

## One key through one handle

Sixteen callers waited 1.5 ms for each lock, though nobody else wanted it. The holder sees no queue, so it never called the key contended. A batch's commits thus waited for the router's next flush, and the next batch waited for them.
Now they are urgent if others wait behind them in the client: 6,578 commits a second in the simulator against 3,992, and 4,157 and 4,476 against 3,331 and 2,911 on four shared cores.
Making the lock's request urgent gained about as much, but would let new work pass the node's credit. Why this path had become 6% slower than in `72cf4eef` was not traced.

## On an idle machine

Commits a second at `61b42703`, on 32 AMD EPYC cores, in three runs of 1 s, or 2 s for the one key. The comparison ran in turn with each. That build has other work on the nodes and the client too.

| Callers | Waybill | Compared with | |
|---|---|---|---|
| One key, 16 of one handle | 7,966; 6,917; 8,181 | `72cf4eef` | 4,786; 5,213; 5,469 |
| `uniform`, 1 | 471; 436; 517 | | 408; 372; 429 |
| 16 | 3,658; 3,539; 1,720 | | 2,034; 3,335; 3,402 |
| 512 | 26,027; 25,443; 23,433 | | 18,477; 22,924; 25,162 |
| `transfer`, 1 | 470; 456; 526 | PostgreSQL 18.6 | 665; 695; 732 |
| 16 | 3,031; 2,980; 1,795 | | 3,604; 3,301; 3,800 |
| 64 | 6,088; 5,519; 5,549 | | 3,296; 3,580; 3,833 |
| 512 | 8,527; 8,645; 8,594 | | 3,968; 3,806; 3,670 |
| `trio`, 16 | 1,328; 1,433; 1,620 | | 2,033; 2,059; 2,129 |
| 64 | 1,654; 1,705; 1,835 | | 2,112; 2,079; 2,163 |
| 512 | 1,524; 1,895; 1,729 | | 1,855; 2,169; 2,143 |

`trio` went from half of PostgreSQL's rate to 0.8. **But `transfer`'s ratios did not move,** though the simulator had promised 20 to 45% more at 64 and 512 callers. Its rates rose by 4 and 16%, and PostgreSQL's on this machine by 8 and 11%.
Our guess is that the hottest key's two round trips, which grow under load only on real cores, are the limit there. Nor did we trace why 16 callers now and then get half their rate, in both versions.

## Not built

**Early reads of a second key** would take `trio` further. Its cooler keys now spend nearly all their time in two rounds of replication. But a run would have to agree with two chains at two holders (X8), and parts would have to build on undecided ones.

**One rule for waiting.** Ages and ranks still stand side by side, and passing is one more exception to them. Ages alone cannot order locks from cold to hot. Ranks alone need a function that can be replayed, which `Begin`, HTTP and scans do not have.
`TestWaits` checks all of it together, now with reads that wait for parts.

**[One round](written-parts.md#options)** would gain less on contended keys than its bound suggests. A resolved part leaves no record, so recovery could not tell it from one that was never prepared.
Parts would thus stay until the decision is durable, two rounds as now, and only the answer would come sooner.
