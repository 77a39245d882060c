# Slow machines, indexes, rejoining, contention and restores

These runs are of earlier builds, and [later ones](headline.md) replace most of them. [The manual](../../docs/reference/performance.md) has the commands. They ran on 32-core AMD EPYC virtual machines that ran nothing else.
Each cell has the runs in their order. Each run checked its answers, and none was wrong. *Stolen* is the cores that the host took, on average.

## Slow and dead machines

The trunk is `83179d42`, which is before the last changes to admission and failover. It took turns with the nodes of `7f87533c`, and both had the trunk's `bench` and so its client.
Two clusters ran at once, each on 12 cores with its client on 4, and shared the disk. One ran `calm` and `kill+pause`, and a new one each other phase. No request failed, and at most 0.04 was stolen. Cells are p50/p99/p99.9/slowest, in ms.

| Phase | Build | Reads | Transactions | Nodes' µs a request |
|---|---|---|---|---|
| `calm` | Trunk | 0.5/1.8/3.6/10; 0.4/1.7/2.4/10; 0.4/1.8/2.7/9 | 2.2/5.7/11/14; 2.1/5.0/6/9; 2.1/5.0/7/12 | 474; 436; 444 |
| | `7f87533c` | 0.4/1.9/6.5/11; 0.4/1.8/3.0/9; 0.4/1.7/2.3/7 | 2.1/5.7/12/13; 2.1/5.2/8/17; 2.0/4.8/6/8 | 440; 438; 410 |
| `kill+pause` | Trunk | 0.5/1.9/3.5/9; 0.5/1.9/3.7/11; 0.4/1.8/4.0/27 | 2.2/6.8/35/87; 2.2/6.5/34/170; 2.1/6.3/30/83 | 478; 466; 433 |
| | `7f87533c` | 0.4/586/1696/1876; 0.4/557/1622/1810; 0.4/504/1794/1974 | 2.2/909/1655/1786; 2.1/1049/1647/1753; 2.0/1172/1835/1958 | 510; 477; 462 |
| `one` | Trunk | 0.4/1.8/4.4/19; 0.4/1.7/3.5/11; 0.4/1.8/3.6/9 | 2.0/4.9/47/114; 1.9/5.1/54/94; 2.0/5.2/45/83 | 425; 404; 440 |
| | `7f87533c` | 0.4/101/237/297; 0.4/15/225/293; 0.4/75/229/326 | 2.0/140/255/297; 1.8/93/247/313; 1.8/134/322/426 | 439; 384; 387 |
| Short freezes | Trunk | 0.5/10.5/25/44; 0.5/11.7/26/47; 0.5/11.0/27/40 | 2.4/40.2/66/89; 2.3/39.7/60/91; 2.3/41.7/66/87 | 502; 463; 464 |
| | `7f87533c` | 0.5/29.1/38/59; 0.5/28.9/38/62; 0.5/28.4/37/61 | 2.3/38.9/66/100; 2.3/37.6/61/75; 2.2/37.1/60/71 | 439; 427; 409 |
| `noisy` | Trunk | 0.5/57/182/281; 0.5/84/211/356; 0.5/33/143/315 | 2.4/148/291/451; 2.3/161/297/385; 2.3/131/252/473 | 519; 502; 492 |
| | `7f87533c` | 0.4/216/297/561; 0.4/213/270/297; 0.4/211/279/481 | 2.2/256/430/623; 2.1/242/356/655; 2.0/245/356/553 | 486; 471; 441 |

The medians of the calm CPU differ by 1.4%, but two of the three pairs differ by 8%. So these runs do not show that it is within 3%. `calm` beside busy loops was not run again.

## Indexes

The trunk is `ab0f1617`. `7f87533c` has no indexes. Stolen: 0.02; 3.3; 1.5.

| Import of 2 M rows | Seconds | Core-seconds |
|---|---|---|
| No index: the first | 3.91; 4.53; 5.77 | 8.4; 9.6; 13.8 |
| The second | 4.31; 4.20; 5.66 | 9.3; 9.9; 13.3 |
| One index: the first | 12.68; 12.07; 25.90 | 44.5; 41.4; 91.1 |
| The second | 7.16; 7.09; 9.26 | 29.5; 28.4; 37.7 |
| Filling an index of 4 M rows | 16.2; 25.2; 19.8 | 53; 73; 66 |

| Call | p50, ms | p99, ms | Nodes' µs |
|---|---|---|---|
| Lookup of 20 rows, in Go | 1.32; 2.17; 2.43 | 3.06; 6.80; 5.11 | |
| The same by plain gRPC | 1.27; 2.57; 2.19 | 1.99; 6.74; 3.46 | |
| Put, before any index | 3.88; 3.90; 4.80 | 6.7; 6.7; 8.3 | 110; 119; 166 |
| Put, beside another prefix's index | 4.24; 5.18; 4.66 | 7.2; 11.4; 8.0 | 143; 174; 162 |
| Put, with one index | 9.70; 10.25; 7.22 | 15.1; 20.2; 15.9 | 212; 288; 317 |
| Hand-over | 8.56; 14.92; 10.98 | 16.6; 30.1; 19.9 | 355; 451; 431 |

- The first import into an empty index costs more than the second, in every run. Its cause was not looked for.
- The puts beside an index come later than those before any, when the nodes hold twice the rows and have just taken the indexed puts. So their 30% in the quiet run may not be the index's. A run that makes the same imports with no index would tell.
- The last two checks, of 4 M rows each, took 128, 212 and 181 s together, beside a rejoin's loading. They are paced, and do end: a limit of 40 s had cut [the earlier runs](permits-and-hedges.md#indexes) short.

## Rejoining

The same trunk and machine. The sizes took turns. The old primary had 12 cores, the promoted cluster 6, and the writers 14.
The runs at 10 GB began during the indexes' checks. In the second and third, those still ran on the old primary's cores while it rejoined, and the writers did not reach their rate.

| | 1 GB | 10 GB |
|---|---|---|
| Versions given up, in millions | 1.50; 1.50; 1.49 | 1.50; 1.15; 1.43 |
| Versions caught up on, in millions | 1.50; 1.50; 1.50 | 1.50; 1.25; 1.47 |
| The promoted cluster's first backup, s | 1.91; 1.63; 2.63 | 8.64; 13.38; 13.08 |
| The command, s | 7.19; 6.11; 10.99 | 6.50; 9.70; 11.00 |
| Until caught up, s | 8.83; 6.96; 12.40 | 8.11; 11.59; 12.45 |
| Writes stopped by the switch back, s | 0.57; 0.52; 0.59 | 0.53; 0.65; 0.55 |
| Stolen | 0.00; 0.00; 1.6 | 0.02; 4.3; 2.2 |

## Contention

The trunk is `96b857e9`. Each older build had its own client, with the trunk's shapes copied into its `bench`. PostgreSQL 18.6 ran just after the trunk. Cells are commits a second from 64 callers, with the p99 in ms.

| Shape | Trunk | `7f87533c` | PostgreSQL |
|---|---|---|---|
| `transfer/begin` | 2,215 (211); 1,357 (507); 1,570 (314) | 1,725 (491); 1,870 (376); 1,595 (541) | |
| `trio/begin` | 1,489 (67); 526 (298); 869 (140) | 1,512 (94); 1,435 (107); 1,352 (103) | |
| `transfer` | 7,195 (28); 5,925 (34); 6,341 (31) | 7,252 (26); 6,728 (29); 6,141 (32) | 4,170 (48); 1,447 (140); 3,914 (50) |
| `trio` | 1,831 (121); 1,153 (211); 1,621 (223) | 1,736 (173); 1,653 (169); 1,727 (200) | 2,251 (68); 1,822 (81); 1,946 (77) |
| `transfer/add` | 5,558 (41); 3,504 (67); 4,481 (52) | 2,960 (119); 2,835 (128); 2,956 (153) | |
| `depot/add` | 2,167 (35); 1,597 (58); 2,016 (39) | 638 (121); 592 (117); 558 (124) | |
| Stolen | 0.00; 1.29; 0.23 | 0.00; 0.01; 0.03 | 0.00; 0.91; 0.00 |

The host took more from the trunk's runs, and only the first pair was quiet. There `transfer/begin` gained 28%, near [the simulator's 21%](../decisions/retries-by-hand.md), and `trio/begin` nothing. [Five more pairs](../decisions/retries-by-hand.md#on-real-cores) ruled out a loss.

`bench hot` took turns with `c0f6c2cb`, which had [bug 1405](../bugs/1405-early-read-past-a-false-condition.md). Cells are commits a second.

| Case and handles | Callers | Trunk | `c0f6c2cb` |
|---|---|---|---|
| `interactive` | 16 | 8,834; 7,529; 8,873 | 8,654; 8,042; 7,248 |
| `one-shot` | 256 | 66,774; 50,685; 57,162 | 74,825; 68,167; 67,549 |
| `no-add/1` | 16 | 9,061; 6,002; 7,158 | 8,449; 6,919; 7,908 |
| | 256 | 30,570; 25,329; 26,792 | 32,882; 27,198; 28,337 |
| `no-add/16` | 16 | 3,648; 2,778; 3,214 | 3,860; 2,273; 3,650 |
| | 256 | 21,760; 15,980; 19,563 | 21,641; 12,394; 17,774 |
| `add-near/1` | 16 | 8,008; 6,163; 7,328 | 7,441; 3,526; 5,265 |
| | 256 | 32,278; 23,272; 26,036 | 28,758; 15,640; 22,142 |
| `add-near/16` | 16 | 3,635; 2,811; 3,070 | 3,918; 1,784; 2,432 |
| | 256 | 18,118; 15,054; 17,010 | 20,758; 11,050; 14,984 |
| `add-far/1` | 16 | 3,738; 3,164; 3,474 | 4,500; 2,690; 3,304 |
| | 256 | 6,737; 5,548; 7,066 | 11,398; 8,232; 9,348 |
| `add-far/16` | 16 | 2,594; 2,126; 2,374 | 3,100; 2,164; 2,657 |
| | 256 | 8,860; 5,950; 9,120 | 11,446; 7,952; 8,430 |
| Stolen | | 0.00; 0.03; 0.01 | 0.00; 0.65; 0.06 |

`one-shot` and `add-far/1` with 256 callers are slower in every pair. [Both were profiled later](../decisions/assumed-adds.md#what-a-far-counter-still-costs).

## Restores

The same trunk and machine. Each build made its own chain with `--keep` and `--seed 20270110`, and restored it with `--repeats 1 --times 0`. All twelve restores had exactly the 16,012,818 rows.

| | Trunk | `7f87533c` |
|---|---|---|
| One full backup: s | 3.31; 3.62; 2.94 | 3.23; 3.73; 3.54 |
| Core-seconds | 14.8; 16.9; 15.0 | 24.9; 29.4; 27.8 |
| MB for each | 90.0; 78.9; 89.1 | 54.7; 46.3; 49.0 |
| The chain: s | 4.50; 5.93; 5.14 | 6.88; 7.99; 7.50 |
| Core-seconds | 33.8; 43.5; 37.5 | 38.4; 48.2; 44.7 |
| MB for each | 39.4; 30.6; 35.6 | 35.5; 28.3; 30.5 |
| Stolen | 0.01; 1.59; 0.48 | 0.00; 1.33; 0.31 |

Two runs of [an earlier build](../decisions/cold-memory.md) had taken 3.3 s each for the full backup, and 4.5 and 4.8 for the chain, at 85 and 93 MB and at 38 and 39. The chain of 20 GB was not run, nor `--serve` again.
