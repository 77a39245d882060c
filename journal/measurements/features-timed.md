# Slow machines, indexes, rejoining, contention and restores

These are all the runs behind those parts of [the manual](../../docs/reference/performance.md), which has the commands. They ran on 32-core AMD EPYC virtual machines that ran nothing else.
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
