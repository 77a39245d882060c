# Every run behind the headline

[Performance](../../docs/performance.md#machine-size) has the commands. Each series had a fresh 32-core AMD EPYC virtual machine, and ran in the order shown, with no warm-up.
"Wait" is how many seconds its processors waited for the host's during the run, and during what followed it on the same commit: the restores, `bench hot`, and peer size after the last.
"Failed" includes the seconds around the faults. No run that ended had a wrong answer; those that timed out never reached their final scan.

## Machine size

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

## One hot key

`bench hot --systems waybill --duration 2s --rates 6000` followed each run of the second series.

| Commit | Interactive commits/s | One-shot commits/s | At 6,000/s, p99 of commits; reads, ms |
|---|---|---|---|
| `72cf4eef` | 4,803 | 39,032 | 18.7; 3.9 |
| `99528cfd` | 4,718 | 43,859 | 21.5; 4.1 |
| `72cf4eef` | 5,358 | 47,346 | 15.1; 3.6 |
| `99528cfd` | 5,021 | 51,156 | 16.3; 3.9 |
| `72cf4eef` | 5,429 | 44,876 | 16.9; 4.0 |
| `99528cfd` | 5,019 | 52,332 | 15.9; 3.8 |

Interactive commits are slower in every pair, by 2 to 8%. The cause was not traced.

## Single runs of `99528cfd`

| Run | Seed | Per core-second | p99 of reads; transactions, ms | Cores: nodes, clients |
|---|---|---|---|---|
| Peer size, 64 handles, 350,000 requests/s | 3474368155 | 72,690 | 8.6; 23.9 | 5.5, 14.5 |
| Peer size, one handle, 200,000 requests/s | 467199276 | 118,426 | 5.6; 12.4 | 1.9, 2.6 |
| `waybill demo`, on two cores of a busy machine, with seven exact restores | 1346309455 | 5,189 | 23; 69, over the limits | 0.25, 0.14 |

None had a failed request. Not run: a short `history`, half of the top rate, the peers, `bench payments`, `bench bulk`, the stream and a standby.

## As the last release published them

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
