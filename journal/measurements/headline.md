# Every run behind the headline

[Performance](../../docs/reference/performance.md) has the commands. Each series had a fresh 32-core AMD EPYC virtual machine, and ran in the order shown. *Steal* is in cores. No run that ended had a wrong answer.

## Protocol 7, as released

The main job at 230,000 and the waiting callers ran on the code of `85070b91`. The rest has the fix of bug 3124 too, unless it says otherwise. The fix of bug 3200, which caps what a permit asks for, came after all of these runs.

### The main job

Cells are p50 / p99 / p99.9 / slowest, in ms. `7f87533c` reports its calm seconds and its faults only apart. No request failed, and steal was 0.03 at most. Each build's first run was declared a warm-up beforehand, since first runs had been the worst. Here they were not.

| Build | Offered | Seed | Per core-second | Cores: nodes; clients | Reads | Transactions | Calm reads | Calm transactions | p99s in the faults |
|---|---|---|---|---|---|---|---|---|---|
| `7f87533c`, warm-up | 230,000 | 1931588441 | 46,146 | 6.63; 10.1 | | | 4.0/8.6/14/85 | 16/32/48/131 | 1,425; 1,794 |
| New, warm-up | 230,000 | 320090080 | 48,315 | 6.33; 10.1 | 3.8/8.8/23/126 | 16/37/102/248 | 3.7/8.4/17/112 | 16/34/60/131 | 9.5; 47 |
| `7f87533c` | 230,000 | 1249399787 | 45,153 | 6.78; 10.3 | | | 4.0/8.5/13/103 | 16/32/43/111 | 1,679; 1,966 |
| New | 230,000 | 1475948077 | 48,706 | 6.28; 9.8 | 3.7/8.5/18/118 | 16/34/82/221 | 3.7/8.3/15/118 | 16/32/45/131 | 8.8; 42 |
| `7f87533c` | 230,000 | 454423471 | 43,471 | 7.04; 11.0 | | | 4.1/8.7/14/81 | 16/33/47/141 | 1,466; 1,892 |
| New | 230,000 | 259779056 | 49,121 | 6.23; 10.0 | 3.7/**10.8**/67/363 | 16/**68**/291/553 | 3.7/10.6/60/363 | 16/50/242/444 | 11.7; 110 |
| `7f87533c` | 230,000 | 2573160786 | 46,650 | 6.56; 10.2 | | | 3.9/8.3/13/72 | 15/32/42/113 | 1,589; 1,950 |
| New | 230,000 | 1651071822 | 47,964 | 6.38; 10.2 | 3.8/9.0/28/145 | 16/43/103/189 | 3.7/8.9/28/134 | 16/42/94/181 | 9.3; 43 |
| New | 270,000 | 122914693 | 51,020 | 7.04; 11.0 | 3.9/9.5/48/255 | 17/42/182/336 | 3.8/9.0/17/125 | 16/36/52/125 | 11.5; 94 |

- The gain is 8% between the medians, and 3 to 13% pair by pair. The old build ran for 65 to 67 s, until its jobs were done, and the new one for 60. Its slowest calls took 3,097, 3,129 and 2,998 ms, and 3,932 in the warm-up.
- **The limits held in two runs of three.** The other had a reads' p99 of 74, 98 and 98 ms in seconds 47 to 49. Every new run had a rise in one of those seconds, which is about when the cut heals. It was not traced.
- The calm tail is longer than the old build's in every pair. The usual second is no worse, but a few have a reads' p99 of 15 to 41 ms. That was not traced either.
- The new handles' first second, which is not counted, had a reads' p99 of 48 to 89 ms, against 23 to 45. The blob server took 2 core-seconds a run.

### Waiting callers

The machine of the first table, with no steal. Cells are requests/s, and row operations per core-second.

| Callers | Waybill | Tarantool |
|---|---|---|
| 16 | 53,006, 20,181; 42,294, 17,892; 46,736, 17,694 | 32,864, 22,033; 31,660, 22,349; 31,096, 22,594 |
| 512 | 207,570, 130,817; 178,558, 113,429; 183,969, 117,014 | 166,420, 89,698; 151,050, 82,765; 157,688, 88,601 |

Before the fix of bug 3040, the manual had 19,100 (18,700–19,700) for 16 callers, and 176,900 (174,500–177,800) for 512.

### A higher rate, and cold data

These shared another machine with the contention and the restores. Cells are p50 / p99 / p99.9 / slowest, in ms.

| Run | Seed | Steal | Per core-second | Cores: nodes; clients | Reads | Transactions |
|---|---|---|---|---|---|---|
| 270,000 | 62440682 | 2.6 | Stopped after 114 s | | 436/60,000 | 6,554/60,000 |
| 270,000 | 3158030808 | 1.4 | 36,567, in 79 s | 9.8; 16.1 | 6.5/2,982/7,242/16,056 | 39/23,462/28,443/33,292 |
| Cold, 90,000 | 186297085 | 0.07 | 13,942 | 8.6; 9.1 | 4.4/93/309/795 | 17/54/128/268 |
| Cold, 90,000 | 1871616692 | 0.05 | 13,745 | 8.7; 9.0 | 4.4/22/112/541 | 18/61/118/514 |
| Cold, 90,000 | 1028087793 | 0.02 | 13,845 | 8.7; 8.8 | 4.3/90/307/991 | 16/109/322/502 |

- **The first run fell behind for good.** Its figures are those of one client of sixteen, whose share was 16,900 requests/s. That answered 14,153 a second over the run and 11,900 in its last 10 s, and from the 52nd second its reads' p99 was 10 to 34 s.
  Its 37,542 failures are calls that the stop cancelled, and it never reached its final scan. The cause was not traced, so steal is only a suspect. No request failed in the other runs.
- So 270,000 kept the limits in one run of three, and 230,000 stays the headline.
- The cold tails are far worse than [the single run](../decisions/cold-filters.md) of 14 and 41 ms on another machine. Most seconds had a reads' p99 of 9 to 15 ms, and a few had 120 to 390. Whether the disk or the code differs is not known.

### Slow and dead machines

Both builds' nodes ran at once, each on 12 cores with the new client on 4, and swapped halves between runs. A run had one seed for both: 17546, 16686 and 28879. No request failed. Steal was 0.07 at most. Cells are p50/p99/p99.9/slowest, in ms.

| Scene | Build | Reads | Transactions | Nodes' µs a request |
|---|---|---|---|---|
| `calm` | New | 0.4/1.8/3.5/10; 0.5/1.8/3.7/10; 0.4/1.7/3.1/12 | 2.1/6.0/13/19; 2.1/5.0/9/14; 2.0/4.8/7/15 | 461; 430; 423 |
| | `7f87533c` | 0.5/1.9/5.0/18; 0.4/1.7/3.1/10; 0.5/1.8/3.5/9 | 2.1/5.8/12/17; 2.0/4.6/7/9; 2.0/4.7/7/13 | 415; 400; 399 |
| `calm`: the warm-up; one more at the end | New | 0.5/2.0/4.1/11; 0.5/1.8/3.3/12 | 2.2/6.8/12/15; 2.1/5.0/7/10 | 460; 445 |
| | `7f87533c` | 0.4/1.9/6.1/10; 0.4/1.7/2.9/13 | 2.1/6.9/11/14; 2.0/4.7/7/8 | 421; 410 |
| `kill+pause` | New | 0.4/1.9/3.9/11; 0.5/2.0/5.0/10; 0.4/1.9/7.9/15 | 2.1/8.0/38/145; 2.1/6.4/28/138; 2.0/6.4/41/138 | 470; 441; 444 |
| | `7f87533c` | 0.4/14/1622/1860; 0.4/561/1671/1958; 0.4/254/1638/1835 | 2.1/594/1606/1851; 2.0/696/1688/1860; 2.0/918/1679/1827 | 482; 458; 452 |
| `one` | New | 0.4/1.8/3.8/9; 0.5/2.0/4.4/9; 0.4/1.7/3.7/8 | 2.1/6.3/46/89; 2.1/6.0/49/82; 2.0/5.3/43/89 | 449; 444; 423 |
| | `7f87533c` | 0.4/5.9/227/297; 0.4/101/243/297; 0.4/45/243/293 | 2.0/99/242/295; 2.0/157/268/297; 2.0/71/245/293 | 430; 431; 413 |
| Short freezes | New | 0.5/9.7/26/39; 0.5/9.3/27/38; 0.5/9.5/24/41 | 2.2/37.4/61/105; 2.2/38.4/64/102; 2.2/38.1/61/82 | 470; 462; 458 |
| | `7f87533c` | 0.5/29.1/38/67; 0.5/28.7/38/65; 0.5/29.2/38/69 | 2.2/38.1/56/77; 2.1/37.4/58/112; 2.2/38.9/65/98 | 413; 407; 411 |
| `noisy` | New | 0.5/53/172/338; 0.5/64/186/369; 0.5/41/162/334 | 2.1/143/268/309; 2.3/132/283/578; 2.2/120/214/311 | 490; 512; 496 |
| | `7f87533c` | 0.4/199/274/461; 0.4/206/274/297; 0.4/205/277/301 | 1.9/239/373/524; 2.1/245/391/573; 2.0/223/297/385 | 435; 473; 462 |
| Busy loops | New | 1.2/6.9/10.6/19; 1.1/6.4/8.8/13; 1.3/6.7/9.2/20 | 5.2/14.6/20/23; 4.7/13.5/17/21; 5.2/14.2/19/23 | 455; 436; 441 |
| | `7f87533c` | 1.1/6.7/9.3/44; 1.3/6.8/9.3/44; 1.1/6.7/9.1/14 | 4.7/13.3/17/21; 5.0/13.5/17/26; 4.7/13.1/17/20 | 423; 408; 405 |

Each core had a busy loop that spun for 1 to 5 ms and slept twice as long. Calm CPU was 6 to 11% higher in all five pairs, on either half. [Six nodes on shared cores](permits-and-hedges.md#cpu-when-calm) had shown no difference, which misled us.

### Heavy neighbours

The same machine. Cells are the ledger's p99 of reads and of transactions, in ms. In the first run steal was 0.09 beside scans, 0.19 beside feeds and 0.48 beside floods, and otherwise 0.07 at most.

| Through | Alone, first | Counts | Scans | Feeds | Flood | Alone, last |
|---|---|---|---|---|---|---|
| Go | 5.9; 18.2 | 6.0; 19.2 | 9.0; 38.7 | 5.1; 21.0 | 6.8; 23.3 | 5.0; 18.2 |
| | 6.2; 18.0 | 6.0; 18.4 | 8.1; 20.6 | 4.5; 17.2 | 6.2; 18.8 | 4.7; 17.4 |
| | 6.4; 18.2 | 6.3; 18.8 | 4.8; 17.9 | 5.0; 17.2 | 5.5; 19.5 | 4.5; 17.0 |
| Stream | 6.6; 18.6 | 7.0; 18.3 | 7.7; 36.9 | 9.7; 31.9 | 16.1; 46.3 | 7.1; 19.7 |
| | 5.0; 13.9 | 7.4; 18.4 | 8.4; 23.9 | 7.8; 20.2 | 13.7; 36.6 | 4.7; 13.2 |
| | 5.4; 15.0 | 7.3; 19.7 | 5.0; 14.3 | 4.4; 13.4 | 10.2; 27.1 | 3.9; 10.9 |
| HTTP | 4.6; 8.1 | 4.2; 8.8 | 4.8; 29.3 | 6.0; 14.8 | 5.8; 17.3 | 4.0; 9.5 |
| | 97; 138 | 4.3; 8.6 | 6.1; 13.0 | 5.5; 11.8 | 5.5; 11.7 | 2.8; 6.6 |
| | 3.6; 7.1 | 4.2; 9.0 | 4.0; 9.5 | 3.7; 7.6 | 4.4; 11.6 | 2.4; 5.9 |

The 97 ms with no neighbour is not explained. The manual's ratios are to the first run alone, and in that row to the last. Against the last ones throughout, more cells would miss.

### Contention

Cells are commits a second from 64 callers. Each build had its own client. There was no steal, and no warm-up.

| Shape | New | `7f87533c` | PostgreSQL 18 |
|---|---|---|---|
| `transfer` | 6,323; 6,195; 6,083 | 6,429; 6,679; 6,517 | 3,293; 3,056; 3,195 |
| `transfer/begin` | 1,774; 1,874; 1,894 | 1,744; 1,914; 1,543 | |
| `transfer/add` | 4,737; 5,039; 4,039 | 2,702; 2,875; 2,435 | |
| `trio` | 1,631; 1,626; 1,567 | 1,644; 1,779; 1,543 | 1,966; 1,728; 1,731 |
| `trio/begin` | 1,387; 1,369; 1,296 | 1,355; 1,419; 1,258 | |
| `depot/add` | 1,977; 2,156; 1,975 | 527; 568; 498 | |

`transfer` was 2 to 7% slower than the old build in every pair. `bench hot` was not run again: the manual has [these runs](features-timed.md#contention) and [these](../decisions/assumed-adds.md).

### Restores

Each build made its own chain with `--keep` and `--seed 20270110`, and they took turns at `--repeats 1 --times 0`. All twelve restores had exactly the 16,012,818 rows. There was no steal.

| | New | `7f87533c` |
|---|---|---|
| One full backup: s | 3.17; 3.53; 3.50 | 3.81; 3.93; 3.56 |
| MB for each core-second | 87.9; 84.1; 83.7 | 45.8; 41.8; 49.6 |
| The chain: s | 5.11; 4.94; 5.03 | 7.17; 7.26; 7.18 |
| MB for each core-second | 35.3; 36.1; 37.9 | 32.0; 32.3; 32.6 |

The chain of 20 GB, `--serve`, `bench widechain` and [the rejoin](features-timed.md#rejoining) were not run again.

### Indexes, exports and waits

These are of `a8e52891`, which differs from that code only in `backups/chain` and in how a backup marks an abort. There was no steal. The waits ran on cores 24 to 31, beside the imports. `warehouse.sh` ran without its dry runs and its last two exports.

| | Warm-up | Runs |
|---|---|---|
| Import with no index: s, core-seconds | 4.32, 14.8 | 4.05, 9.4; 4.06, 9.4; 4.43, 9.7 |
| The second | 4.82, 15.6 | 4.20, 9.8; 4.06, 9.2; 4.31, 9.7 |
| With one index | 5.27, 19.6 | 4.72, 14.2; 4.76, 14.5; 4.77, 13.6 |
| The second | 5.13, 17.7 | 5.18, 15.2; 4.79, 14.0; 4.78, 14.4 |
| Lookup in Go: p50, p99, ms | 1.45, 2.61 | 1.77, 2.67; 1.38, 2.22; 1.36, 2.45 |
| By plain gRPC | 1.46, 2.68 | 1.60, 2.51; 1.34, 2.01; 1.29, 2.21 |
| Put with no index: nodes' µs, in one run | | 116; 117; 124; 124; 115; 112 |
| Beside another prefix's index, in that run | | 115; 116; 125; 110; 116; 117 |
| Full backup, s | 1.13 | 1.25; 1.23; 1.19 |
| Export | 1.38 | 1.38; 1.39; 1.41 |
| With four fields | 2.37 | 2.46; 2.41; 2.41 |
| Import of that Parquet file | 7.01 | 6.28; 6.51; 6.82 |
| TypeScript's wait, from the commit's timestamp: p50/p99/slowest, ms | 2.4/5.7/8 | 1.7/5.8/154; 2.1/6.0/68; 1.9/5.6/8 |
| From the write's answer | 1.3/4.8/7 | 0.8/2.9/6; 1.1/4.7/7; 1.0/3.1/7 |
| Nodes' cores with 5,000 idle waits, against 0.075 with none | 0.224 | 0.240; 0.225; 0.207 |

The two slow waits were slow only from the timestamp, so it was their writes that took long.

## Earlier releases

These series had no warm-up.
"Wait" is how many seconds its processors waited for the host's during the run, and during what followed it on the same commit: the restores, `bench hot`, and peer size after the last.
"Failed" includes the seconds around the faults. No run that ended had a wrong answer; those that timed out never reached their final scan.

### Machine size

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits |
|---|---|---|---|---|---|---|---|---|
| `72cf4eef` | 240,000 | | 984 | Not ended in 190 s | | | | No |
| `795ea7c4` | 260,000 | 2536798326 | 147 | 32,707 | 7,307; 7,930 | | 626,399 | No |
| `72cf4eef` | 240,000 | 1490500373 | 5 | 34,125 | 69; 141 | 6.5 | 0 | No |
| `795ea7c4` | 260,000 | 842587097 | 485 | 31,483 | 27,394; 27,656 | | 4,982,464 | No |
| `72cf4eef` | 240,000 | 3864989370 | 164 | 30,048 | 5,964; 6,357 | | 751,683 | No |
| `795ea7c4` | 260,000 | 3793152727 | 121 | 31,804 | 10,224; 10,813 | | 873,815 | No |

That series gives no figure. In each run with failures, the first was of a request still queued when the run ended. We had chosen the rates from runs on other hosts, which was a wrong guess:
even the one run with little waiting took 9.4 cores for what had taken 7.7. Whether `795ea7c4` holds 260,000 on a quiet host is not known. The second series used one lower rate for both.

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits |
|---|---|---|---|---|---|---|---|---|
| `72cf4eef` | 200,000 | | 979 | Not ended in 135 s | | | | No |
| `99528cfd` | 200,000 | 1950000362 | 322 | 34,797 | 12.6; 49.4 | 5.8 | 0 | No |
| `72cf4eef` | 200,000 | 3549315146 | 21 | 36,205 | 7.4; 36.4 | 3.3 | 0 | Yes |
| `99528cfd` | 200,000 | 460055267 | 1 | 41,645 | 7.9; 30.6 | 3.7 | 0 | Yes |
| `72cf4eef` | 200,000 | 225951271 | 1 | 39,072 | 6.8; 35.1 | 3.2 | 0 | Yes |
| `99528cfd` | 200,000 | 1947327244 | 3 | 40,778 | 8.3; 32.3 | 4.0 | 0 | Yes |

The medians differ by 13%, but the old commit's had more waiting. The runs with almost none differ by 4 and 7%, less than [the separate gains](../decisions/datapath-cost.md) add up to.
The first run of `99528cfd` then restored its seven moments, of 10.7 to 12.0 M rows, in 3.4 to 5.1 s each, and compared 170,110,999 rows in all.

The third series came after [the flatter write path](../decisions/write-path.md). Each commit's rate was lowered once its first run had missed the limits. Nothing followed these runs.

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits |
|---|---|---|---|---|---|---|---|---|
| `72cf4eef` | 220,000 | 3325852315 | 212 | 33,272 | 28.8; 115 | | 29,572 | No |
| `e4d3f3fe` | 260,000 | 2273877880 | 6 | 45,135 | 10.4; 39.9 | 3.8 | 0 | No |
| `72cf4eef` | 200,000 | 3326561932 | 60 | 35,322 | 8.9; 49.7 | 4.2 | 0 | Yes |
| `e4d3f3fe` | 230,000 | 2388650308 | 30 | 41,241 | 9.9; 39.7 | 3.9 | 0 | Yes |
| `72cf4eef` | 200,000 | 661861008 | 144 | 32,412 | 9.9; 52.7 | 5.1 | 0 | No |
| `e4d3f3fe` | 230,000 | 2600796757 | 162 | 39,294 | 13.6; 51.7 | 4.2 | 0 | No |
| `72cf4eef` | 200,000 | 3391255505 | 84 | 34,024 | 9.2; 51.2 | 4.4 | 0 | No |
| `e4d3f3fe` | 230,000 | 4198799467 | 37 | 41,423 | 98.3; 147 | 4.3 | 0 | No |

That gives no figure either. The last run's tail arose in four seconds between the two faults, and was not traced. We had guessed that the waits come from touching fresh memory, but writing 36 GB beforehand did not end them.
The old commit did not run beside the fourth series.

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits |
|---|---|---|---|---|---|---|---|---|
| `65b97b44` | 200,000 | 3052232310 | 3 | 40,544 | 8.8; 32.4 | 3.0 | 0 | Yes |
| `65b97b44` | 200,000 | 2331069730 | 3 | 40,717 | 8.6; 34.3 | 3.7 | 0 | Yes |
| `65b97b44` | 200,000 | 1695310830 | 3 | 41,015 | 8.5; 31.4 | 4.2 | 0 | Yes |

A wrong guess: we expected 10 to 25% less CPU than at `99528cfd`, and none shows. The two ran on different machines, and the cause was not looked for.
The reads' p99 is what bounds the rate. In the third series their median was 4.0 to 4.5 ms, against the old commit's 3.2 to 3.7 at its lower rates.

The fifth series had a rule that was set beforehand: after two misses of the limits, lower the rate by 30,000 and count three new runs.

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits |
|---|---|---|---|---|---|---|---|---|
| `72cf4eef` | 200,000 | 1124780495 | 99 | 34,793 | 9.3; 48.4 | 3.7 | 0 | Yes |
| `76d3cc2a` | 260,000 | 2424115786 | 70 | 41,450 | 11.3; 48.1 | 4.3 | 0 | No |
| `72cf4eef` | 200,000 | 3438611575 | 109 | 34,647 | 8.4; 41.0 | 3.4 | 0 | Yes |
| `76d3cc2a` | 260,000 | 2273999427 | 4 | 43,985 | 9.5; 39.4 | 3.7 | 0 | Yes |
| `72cf4eef` | 200,000 | 2323967657 | 4 | 35,692 | 7.3; 38.7 | 2.9 | 0 | Yes |
| `76d3cc2a`, with restores | 260,000 | 4079077509 | 13 | 44,828 | 10.8; 56.3 | 4.1 | 0 | No |
| `72cf4eef` | 200,000 | 2454974916 | 9 | 35,564 | 7.3; 36.6 | 3.2 | 0 | Yes |
| `76d3cc2a` | 230,000 | 1622775823 | 4 | 42,269 | 9.2; 39.7 | 3.3 | 0 | Yes |
| `76d3cc2a` | 230,000 | 1380322475 | 1 | 44,563 | 8.5; 33.3 | 2.9 | 0 | Yes |
| `76d3cc2a` | 230,000 | 2727275651 | 1 | 42,904 | 8.5; 35.6 | 3.8 | 0 | Yes |
| The same, with TLS | 230,000 | 2847990106 | 1 | 42,359 | 8.8; 35.6 | 3.8 | 0 | Yes |
| With a `history` of 10 s | 230,000 | 2435013295 | 1 | 41,471 | 8.9; 36.4 | 3.6 | 0 | Yes |
| From 200 handles | 40,000 | 848736377 | 1 | 11,481 | 3.9; 15.9 | 2.0 | 0 | Yes |
| At half of the rate | 115,000 | 95802453 | 1 | 32,878 | 7.2; 26.8 | 2.4 | 0 | Yes |

- The run with restores compared 171,940,068 rows. Its seven moments had 10.8 to 12.0 M rows, and took 2.6 to 3.3 s each. Its tail arose in three seconds between the faults, which was not traced.
- The reads' median hardly falls with the rate: 4.0 to 4.1 ms at 260,000, and 3.4 at 115,000. From slow handles it is 0.8 ms, so [the gaps](../decisions/pacing.md) are the likely reason why half of the rate misses its target.
- The nodes took 4.6 cores for the slow handles' 40,000 requests/s, and 4.7 for sixteen handles' 115,000.
- With the short `history`, the probe `compaction_dropped_old_versions` had 3, 2 and 2 hits on the nodes. After the traffic, the first index row could still be read as of 45 s before, so not every range had been collected up to the setting.

The sixth series is the headline. It gave both commits one rate, and nothing followed its runs.

| Commit | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Longest wait, s | Failed | Within the limits | Lease moves a second; failed moves |
|---|---|---|---|---|---|---|---|---|---|
| `72cf4eef` | 230,000 | 1185452332 | 3 | 40,121 | 7.5; 40.2 | 4.4 | 0 | Yes | 482; 1,258 |
| `3d9c699c` | 230,000 | 1347358619 | 1 | 44,841 | 8.5; 32.3 | 3.5 | 0 | Yes | 496; 230 |
| `72cf4eef` | 230,000 | 2240098025 | 2 | 40,624 | 6.9; 34.1 | 3.2 | 0 | Yes | 483; 1,190 |
| `3d9c699c` | 230,000 | 2492382211 | 1 | 42,890 | 8.9; 37.1 | 3.5 | 0 | Yes | 495; 315 |
| `72cf4eef` | 230,000 | 2133047604 | 2 | 40,271 | 7.0; 34.1 | 4.1 | 0 | Yes | 484; 1,169 |
| `3d9c699c` | 230,000 | 100476338 | 1 | 44,173 | 8.5; 32.6 | 3.1 | 0 | Yes | 494; 346 |

- A wrong guess: we had kept the old commit at 200,000 because it had failed above that on busy hosts. It holds 230,000 with room, and the fifth series' gain of 22% is 10% at one rate.
- Its reads are faster: a median of 3.0 to 3.2 ms against 3.9 to 4.1. So its top rate may be the higher one, which was not tried.
- A holder now checks its target's backlog before it hands a lease over. That cost no moves: those made and those that failed add up to 500 a second in each run, and none was refused. When the failures came was not recorded.

### The standby

The drill of 10 GB with kills ran with `--duration 130s`, to see the lag pass its peak. The manual's two runs are of `d29ce1ee`, whose product is that of `3d9c699c`.

| Seed | Wait | Whole run, s | Lag: before, median, most, s | CPU of standby, primary, core-s | Promotion, s | Equal fingerprints | The primary's p99: reads, transactions, ms |
|---|---|---|---|---|---|---|---|
| 3502651208 | 8 | 301 | 42.8, 3.5, 9.5 | 471, 1,163 | 1.94 | 12 of 12 | 13.8, 53.5 |
| 1602427197 | 24 | 306 | 40.9, 3.9, 9.7 | 454, 1,142 | 2.11 | 12 of 12 | 15.1, 55.5 |

Each killed the node with the standby's job five times and once more in the promotion, and the blob server five times. That is short of the seven crashes that had parked the job, so only the bug's test shows its fix.

These ran at `7b96dcf1`, before that fix:

| Seed | Wait | Whole run, s | Lag: before, median, most, s | CPU of standby, primary, core-s | Promotion, s | Equal fingerprints | The primary's p99: reads, transactions, ms |
|---|---|---|---|---|---|---|---|
| 583407912 | 162 | 328 | 42.2, 4.2, 12.4 | 444, 1,189 | 2.56 | 11 of 11 | 141, 204 |
| Not kept | 392 | Not ended in 420 | | | | | |

The lag peaked 100 s into the traffic, after the import's commit, a cut in the network and a kill of the blob server. Two seconds later it was 3 s. No request failed.

The second run's output was lost when it was stopped. Its host was busy, as in the other runs on this page that did not end.

Two more tries did not tell slowness from a hang. At `7fac4673`, seed 1332788987 waited 1,966 s for its cores, and was stopped after 430 s. Only the end of its stack dump was kept.
It had used 5,409 s of the host's CPU, and the other stopped run 5,380, where the run that ended took 5,639. We took both for slow, and near their ends, which was wrong.
Seed 812949889 then met a full disk as it loaded, presumably from the stopped run's stores.

At `98fbc3ee`, seed 360939973 waited 797 s for its cores and was stopped after 800 s, with its stacks. It had waited nine minutes for [the standby's job to get a node](../bugs/1180-standby-parked-by-crashes.md).
Its primary was up to 42 s behind its clients, and the lag had reached 33 s when the traffic ended.

### The chain of 20 GB

`bench heavychain --rows 100000000 --churn 1.52 --seed 651139651 --keep DIR` built it at `3d9c699c`, in 423 s with 9 s of waiting. The same with `--repeats 1 --times 0` then ran three times.
Each restore had exactly the 106,799,594 rows.

| Wait | One full backup: s, core-s | The chain's end | Ratio of times, of CPU |
|---|---|---|---|
| 20 | 46.6, 254 | 33.1, 253 | 0.71, 1.00 |
| 0.4 | 21.7, 189 | 43.0, 262 | 1.99, 1.39 |
| 0.3 | 32.1, 179 | 30.4, 246 | 0.95, 1.37 |

We had published a ratio of 0.7, which only the first pair repeats. Either restore can leave half of the cores idle. The shared disk is a suspect, and was not watched. The fastest runs of the two differ by 1.4 times, which would miss the target.

### Peer size

These ran between and after those restores, on their machine and commit. No request failed.

| Handles | Offered | Seed | Wait | Per core-second | p99 of reads; transactions, ms | Cores: nodes, clients | Within the limits |
|---|---|---|---|---|---|---|---|
| 1 | 200,000 | 3727765606 | 0.1 | 113,917 | 11.5; 22.5 | 2.0, 2.9 | No |
| 64 | 350,000 | 3949472914 | 34 | 74,068 | 9.7; 25.6 | 5.4, 15.6 | Yes |
| 1 | 200,000 | 3352112060 | 0.1 | 122,970 | 10.5; 20.7 | 1.9, 2.5 | No |
| 64 | 350,000 | 1273846496 | 10 | 75,806 | 9.6; 25.2 | 5.3, 15.4 | Yes |
| 1 | 200,000 | 3163430447 | 0.1 | 125,702 | 9.9; 20.1 | 1.8, 2.5 | Yes |
| 64 | 350,000 | 765608401 | 3 | 78,076 | 9.3; 24.6 | 5.1, 15.0 | Yes |
| 1 | 350,000 | 1432132456 | 0.3 | 131,545 | 14.5; 27.3 | 3.0, 5.2 | No |
| 1 | 560,000 | 2872756712 | 0.6 | 147,614 | 13.1; 27.1 | 4.3, 9.9 | No |
| 1 | 350,000 | 2225316689 | 3 | 121,782 | 17.4; 34.1 | 3.3, 6.2 | No |
| 1 | 350,000 | 1488650472 | 17 | 102,350 | 26.6; 50.4 | 3.9, 7.8 | No |

We had expected the 5.6 ms of `99528cfd`'s reads from one handle. To tell the machine from the code, another then ran it at 200,000 in turn with the old commit. No request failed.

| Commit | Seed | Wait | Per core-second | Reads' median, ms | p99 of reads; transactions, ms | Within the limits |
|---|---|---|---|---|---|---|
| `72cf4eef` | 990827289 | 0.2 | 87,537 | 2.1 | 9.3; 20.9 | Yes |
| `f25a05fb` | 2077282714 | 0.2 | 118,368 | 2.8 | 10.1; 20.4 | No |
| `72cf4eef` | 1077674080 | 0.2 | 93,504 | 2.0 | 8.2; 18.7 | Yes |
| `f25a05fb` | 1300725972 | 0.8 | 101,302 | 3.1 | 13.0; 24.8 | No |
| `72cf4eef` | 3076299977 | 0.4 | 85,945 | 2.1 | 9.0; 20.1 | Yes |
| `f25a05fb` | 4121517074 | 0.2 | 117,610 | 2.8 | 10.8; 21.6 | No |

The reads' median is 0.8 ms higher, as at machine size. The cause was not traced.

### A partner's file, and purges

These followed the drills, on their machine and commit. None had half a second of waiting. Memory is the largest server's peak.

| Run | Seed | Seconds | Core-seconds | Memory, MiB |
|---|---|---|---|---|
| 5 M lines at the default pace, with the traffic's CPU; PostgreSQL 18.6 | 4037933723 | 30.85; 62.82 | 122; 133 | 2,132; 4,186 |
| Import of 30 M rows; their purge | 1139854785 | 9.88; 2.71 | 56; 27 | 2,379; 1,982 |
| 6 M | 1635242632 | 2.40; 0.65 | 12; 6 | 1,462; 1,474 |
| 30 M | 732750530 | 10.25; 2.97 | 56; 30 | 1,895; 1,832 |
| 60 M | 3467315491 | 21.18; 5.48 | 123; 56 | 2,124; 2,124 |

We had [expected 2.5 times the speed of `MERGE`](../decisions/bulk-changes.md#what-requests-wait-for), and got 2.04. The file took the time that was expected, but PostgreSQL had taken 74.0 s before, so the margin is less than its own variation.
The reads' p99 went from 4.22 to 5.38 ms, and the transactions' from 17.28 to 19.20. The reads' was 6 to 9 ms in the first eight seconds, 12 in the last, and 3.8 to 5.6 between.

No purge passed its import's peak of memory by more than 12 MiB. None was timed on nodes that had just started, where its own need would show.

### Stores that merge in tiers

Two runs of `63cd2eb4` checked [tiers](../decisions/tiers.md) on real nodes, with `--shipments 11000000 --ranges 1500 --processes 16`. The three nodes shared 16 cores, and kept their stores on a file system in memory.
The one that was watched held 5.8 GB after loading and 6.7 or more after the traffic. `backup_rate` was 64MiB and `import_rate` 8MiB, and both runs were over the latency limits.
The build was changed to log each merge into a tier, and to restore only the first and the last of the seven moments.

| Offered | Seed | Merges into tiers on each node | Outcome |
|---|---|---|---|
| 150,000 | 1769241543 | 4 to 6, and one of all these into the second tier | No wrong answer in the traffic or in the final scan of 85.5 M rows. The next scan was refused as `overloaded`, which ended the run |
| 100,000, and changed to scan only four spans at once in each process | 663206236 | 4, all into the first | No wrong answer in 804,684,949 rows: the final scan, scans as of all seven moments, and restores to inside the aborted import and to the end, which took 15 and 16 s |

### One hot key

`bench hot --systems waybill --duration 2s --rates 6000` followed each run of the second series.

| Commit | Interactive commits/s | One-shot commits/s | At 6,000/s, p99 of commits; reads, ms |
|---|---|---|---|
| `72cf4eef` | 4,803 | 39,032 | 18.7; 3.9 |
| `99528cfd` | 4,718 | 43,859 | 21.5; 4.1 |
| `72cf4eef` | 5,358 | 47,346 | 15.1; 3.6 |
| `99528cfd` | 5,021 | 51,156 | 16.3; 3.9 |
| `72cf4eef` | 5,429 | 44,876 | 16.9; 4.0 |
| `99528cfd` | 5,019 | 52,332 | 15.9; 3.8 |

Interactive commits are slower in every pair, by 2 to 8%. The cause was not traced. The manual has [later runs](../decisions/second-hottest-keys.md#on-an-idle-machine) of this and of payments.

### Single runs of `99528cfd`

| Run | Seed | Per core-second | p99 of reads; transactions, ms | Cores: nodes, clients |
|---|---|---|---|---|
| Peer size, 64 handles, 350,000 requests/s | 3474368155 | 72,690 | 8.6; 23.9 | 5.5, 14.5 |
| Peer size, one handle, 200,000 requests/s | 467199276 | 118,426 | 5.6; 12.4 | 1.9, 2.6 |
| `waybill demo`, on two cores of a busy machine, with seven exact restores | 1346309455 | 5,189 | 23; 69, over the limits | 0.25, 0.14 |

None had a failed request. Not run: a short `history`, half of the top rate, the peers' traffic, the stream and a standby.

### Payments and bulk work

`bench bulk` and `bench payments --duration 1s` ran alternately at `b03b4a0b`, beside PostgreSQL 18.6, on a third machine. No run had a second of waiting. Each cell has the three runs in order.

| | Waybill | PostgreSQL |
|---|---|---|
| Import, s | 2.61; 1.09; 1.13 | 5.04; 4.96; 5.21 |
| Full backup, s | 0.30; 0.25; 0.29 | 0.95; 0.93; 1.12 |
| Restore, s | 1.04; 0.66; 0.64 | 2.32; 2.50; 2.46 |
| Held import, s; its abort | 1.01; 1.08; 1.05 and 0.16; 0.17; 0.17 | |
| `transfer`, 1 caller, commits/s | 415; 463; 450 | 700; 569; 619 |
| 16 | 2,919; 2,896; 2,902 | 3,503; 3,040; 3,463 |
| 64 | 5,232; 5,324; 5,350 | 3,345; 3,303; 3,218 |
| 512 | 7,393; 7,431; 6,522 | 3,309; 3,657; 3,419 |
| `total`, 1 caller | 489; 469; 515 | 731; 729; 734 |
| 16 | 3,475; 3,417; 3,350 | 851; 928; 803 |
| 64 | 10,817; 10,110; 10,119 | 857; 924; 884 |
| 512 | 14,117; 13,296; 13,599 | 854; 898; 838 |

The manual's two runs of `bench bulk` are of `65b97b44`, and followed the fourth series above on its machine.

At `54b4732d`, before [written parts](../decisions/written-parts.md), the medians were:

| Shape | Callers | Waybill | PostgreSQL | Times | Target | Met |
|---|---|---|---|---|---|---|
| `transfer` | 1 | 415 (412–492) | 655 (556–680) | 0.63 | 0.75 | No |
| | 16 | 2,920 (2,230–3,040) | 3,490 (3,330–3,680) | 0.84 | 1 | No |
| | 64 | 5,740 (5,610–5,830) | 3,390 (3,190–3,570) | 1.7 | 2 | No |
| | 512 | 7,840 (7,540–8,560) | 3,460 (3,440–3,680) | 2.3 | 3 | No |
| `total` | 16 | 3,060 (2,840–3,170) | 895 (797–943) | 3.4 | 3 | Yes |
| | 512 | 13,200 (12,500–14,800) | 908 (806–917) | 14.5 | 15 | No |

### As the last release published them

One handle's backlogs below were [bug 334](../decisions/client-backlog.md).

| Sixteen handles | In 16 processes | In one process | In 16 processes, `--quiet` | The first release, in one process |
|---|---|---|---|---|
| Requests/s | 240,000 | 110,000 | 300,000 | 40,000 |
| Row operations per core-second | 41,245 (38,736–41,461) | 30,326 (28,008–31,313) | 58,998 (58,961–64,494) | 5,101 and 5,154 |
| Runs within the limits | 2 of 3 | 3 of 3 | 2 of 3 | None; one did not end in 170 s |
| Cores: nodes, clients | 7.7, 10.6 | 4.8, 4.2 | 6.8, 10.5 | 10.4, 5.7 |
| Read p99 outside the faults, ms | 7.4 (7.0–10.0) | 9.0 (8.4–9.2) | 6.9 (5.9–8.6) | 15 and 21 |
| Transaction p99 outside the faults, ms | 38 (37–53) | 29 (28–29) | 39 (32–56) | 41 and 53 |
| Longest wait, s | 3.6 (3.5–4.2) | 2.4 (2.2–2.6) | 0.08 (0.07–0.16) | 4.7 and 6.0 |
| Lease moves a second, of 500 asked for | 480 | 481 (479–493) | | 495 |

| Peer size | Requests/s | Row operations per core-second | Read p99, ms | Transaction p99, ms | Within the limits |
|---|---|---|---|---|---|
| Waybill, 64 handles in 16 processes | 350,000 | 69,300 (68,200–71,500) | 7.2 (7.0–7.3) | 23 (23–24) | 3 runs of 3 |
| Waybill, one handle | 250,000 | 102,000 (101,900–103,700) | 1,180 (8.3–1,700) | 1,450 (20–1,630) | 1 of 3 |
| The same, on another machine whose host was overcommitted in two runs | 200,000 | 85,300 (81,300–87,700) | 1,120 (960–3,360) | 1,180 (1,160–4,330) | None |

Bulk work, in seconds:

| | Waybill | The first release | Peer | |
|---|---|---|---|---|
| Import of a CSV file | 1.39 (1.33–1.41) | 1.35 (1.33–1.41) | 5.46 (5.46–5.97) | `COPY` into a table with a primary key |
| Abort of such an import | 0.17 (0.17–0.18) | 0.24 (0.22–0.24) | | |
| Full backup | 0.25 (0.24–0.26) | 0.26 (0.24–0.32) | 0.99 (0.98–0.99) | `pg_dump`, uncompressed |
| Restore into a new cluster | 0.55 (0.55–0.58) | 0.79 (0.71–0.90) | 0.98 (0.97–1.09) | etcd, to one member's directory, without starting it |
| | | | 2.50 (2.34–2.54) | `pg_restore` |

The backup was timed with five exports at once on each node. With the present four, and no peer beside it, it took 0.22 (0.21–0.23).
