# Long queues, wide replays and a lone caller

## The problems

At three times the load, `pair` kept 77% of its peak through `Update`, and 75% through HTTP with locks. And one transaction of twenty keys in a hundred halved the rate of `transfer`.
Traces in the simulator showed four causes.

- Ranks change while a [replay](replays.md) waits. A whole queue then gets what has become its hottest key first, and is refused the other.
- Such a queue gets no new waiters, so it ages as a whole. Once all were too late, the oldest went first, with a few milliseconds left, and so did each after it.
- A thin client's commit waited for the nodes' batches, even with a queue behind its locks.
- A function of over 16 keys was not replayed, and so held hot keys through all its reads. With twelve keys, the mix lost almost nothing.

## What each change gains

Commits a second in the simulator, with three nodes, 0.13 ms a hop and up to 1.4 ms a sync. The last row of each table was chosen.

| `pair`, offered 1,400 a second; its peak is about 460 | Runs | Mean | Range |
|---|---|---|---|
| Before | 6 | 424 | 380–451 |
| If all waiters are late, the least late goes first | 6 | 413 | 376–472 |
| A replay starts afresh once it learns that its order is out of date | 6 | 444 | 392–496 |
| Both | 18 | 462 | 389–500 |

| | `wide`, 64 callers | 512 | 64, at 1 ms a hop | All of twenty keys, 32 callers |
|---|---|---|---|---|
| Before | 5,284; 4,244 | 5,116; 6,646 | 920; 971 | 118; 121 |
| A replay starts afresh | 4,390; 4,881 | 5,380; 6,385 | 950; 908 | 118; 122 |
| And may have 32 keys | 6,441; 6,492 | 6,144; 5,885 | 1,112; 1,246 | 232; 231 |

| Thin clients with locks | 16 callers | Offered 800 a second |
|---|---|---|
| Before | 265 | 227; 216; 218 |
| A small commit that frees a contended lock is urgent | 264 | 240; 230; 228 |

**What it costs.** With 512 callers, the wide transactions themselves take about three times as long by the median, since they no longer push others aside. `transfer`, `trio` and `hubs` lost nothing beyond the noise.
On four busy cores, `wide` gained nothing that stood out from the noise, and lost 6% with 512 callers.

## What failed

- Wider replays by themselves, with a limit of 128 keys, took the last column from 116 to 103. With forty keys they gained the mix a tenth at most, and its longest wide call could be six times as long.
- Ranks that follow heat in larger steps helped `pair`, but cost `trio` up to a tenth, or doubled its p99.
- Preferring waiters with half their time left for a second after any was late gained nothing.
- HTTP states no deadline. A caller that leaves between two calls keeps its locks until they lapse, and we found no remedy.

## What a lone caller waits for

With syncs of exactly 10 ms, one `transfer` takes 31 ms. So its two rounds are three syncs in a row: on three nodes both parts go to the same logs, a hop apart, and the second waits for the first's sync to end.

We had a leader hold the sync of a lone part until another entry came, for 0.25 or 0.5 ms at most, and switched that every 100 ms on a shared machine. With syncs slowed by 0.35 ms, the median call fell from 2.49 ms to 2.26 and 2.29.
With the disk's own 0.07 ms it went from 1.08 to 1.06 and 1.12. We left it out: on more nodes the parts seldom share a log, and the wait would only cost.

## On an idle machine

Commits a second of `dc90f383` on 32 AMD EPYC cores, in turn with the other. The cores waited for their host for 1, **323** and 16 s in Waybill's three runs, and for at most 3 s in the others.

| Shape, callers | Waybill | PostgreSQL 18.6 |
|---|---|---|
| `transfer`, 1 | 451; 385; 371 | 749; 565; 577 |
| 16 | 3,649; 3,132; 3,324 | 3,049; 2,921; 3,389 |
| 64 | 7,339; 6,803; 6,780 | 3,205; 3,313; 3,561 |
| 512 | 10,857; 6,433; 10,983 | 3,430; 3,227; 3,496 |
| `total`, 16 | 4,085; 1,490; 4,133 | 777; 681; 763 |
| 512 | 11,971; 7,430; 12,979 | 819; 693; 828 |
| `wide`, 64 | 4,845; 860; 4,875 | 2,853; 1,962; 2,609 |
| With replays of up to 16 keys | 3,815; 3,261; 2,662 | |
| `slow`, 64 | 5,871; 1,515; 5,718 | 2,956; 2,373; 2,875 |
| `trio`, 64 | 1,685; 375; 1,897 | 1,993; 1,636; 2,018 |
| `--delay 2ms`: `transfer` | 3,209; 786; 3,310 | 702; 563; 601 |
| `wide` | 2,383; 667; 2,357 | 412; 401; 463 |
| `slow` | 3,198; 686; 3,162 | 701; 672; 670 |
| `trio` | 553; 137; 556 | 289; 279; 286 |
| `--faults`: `wide` | 2,376; 371; 2,471 | |
| `slow` | 3,358; 557; 3,428 | |
| `trio` | 891; 158; 861 | |

| | Waybill | `72cf4eef` |
|---|---|---|
| `uniform`, 1 | 440; 170; 451 | 393; 410; 355 |
| 16 | 4,123; 1,297; 4,281 | 3,563; 2,539; 3,409 |
| 512 | 24,459; 15,183; 25,604 | 18,967; 22,501; 22,003 |
| One key, 16 callers of one handle | 7,360; 6,076; 7,619 | 4,687; 5,266; 4,291 |
| One-shot `Add`, 256 | 63,312; 40,289; 64,294 | 35,723; 43,409; 36,755 |
| p99 at 6,000 commits a second, ms | 17.1; 72.8; 18.5 | 20.4; 17.3; 19.6 |

| `pair` at three times the load, of its peak | For 1 s | For 3 s |
|---|---|---|
| `Update` | 466 of 666; 118 of 129; 633 of 726 | 479 of 665; 480 of 360; 621 of 689 |
| HTTP with locks | 202 of 245; 26 of 54; 217 of 238 | 207 of 254; 166 of 183; 116 of 231 |

So the wider replays gain on real cores too. Under overload the runs differ by more than the simulator's gains, which they neither confirm nor refute. We did not trace the last figure.
