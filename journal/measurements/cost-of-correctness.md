# What the fixes since the second release cost

`6de72b7` and `b6ffa1c` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. The commands are those of
[machine size](../../docs/reference/performance.md#machine-size) and of [the hot key](../../docs/reference/performance.md), without its peers. Each cell has the runs in order.
A few small fixes came after `b6ffa1c`, and were not timed. No run had a wrong answer or a failed request.

| Machine size, 240,000 requests a second | `6de72b7` | `b6ffa1c` |
|---|---|---|
| Row operations per core-second | 38,135; 38,477; 39,800 | 40,454; 38,647; 39,610 |
| Read p99 outside the faults, ms | 14.0; 10.3; 7.7 | 7.2; 8.6; 7.9 |
| Transaction p99 outside the faults, ms | 75; 59; 42 | 38; 46; 44 |
| Within the limits | No; no; yes | Yes; yes; yes |
| Longest wait, s | 3.4; 4.0; 4.0 | 3.7; 3.7; 3.4 |
| Seconds that count as faults | 17; 17; 17 | 27; 27; 24 |
| The machine's wait for its host's cores, s | 35; 46; 7 | 8; 31; 13 |

| One hot key | `6de72b7` | `b6ffa1c` |
|---|---|---|
| Interactive commits a second | 5,536; 5,024; 5,464 | 5,094; 5,145; 5,157 |
| One-shot commits a second | 45,275; 40,386; 44,986 | 41,341; 62,374; 44,085 |
| Commit p99 at 3,000 a second, ms | 7.9; 9.3; 9.2 | 9.4; 8.9; 9.7 |
| Commit p99 at 6,000 a second, ms | 14.3; 16.2; 14.4 | 15.6; 15.7; 16.0 |

No cost for a row operation shows, and no gain. The old program's two misses came with the most waiting for the host, and the p99s cover different seconds.
The faults count for 10 s longer, probably because `/ready` now waits until a restarted node has caught up; that was not isolated.

The main cost is availability: [ranges wait in more cases](../../CHANGELOG.md#changed). Each bug's file has its own. On shared cores, the commit of an import
of 3 M rows took 250 to 315 ms, against 43 to 50, since it now counts its rows.

## With the fixes up to bug 254

The same machine size, on `6de72b7` and `1043291`, alternately. The host was often overcommitted, so the runs differ more by that than by the program. No run had a wrong answer.

| | `6de72b7` | `1043291` |
|---|---|---|
| The machine's wait for its host's cores, s | 497; 3; 2 | 65; 79; 17 |
| Row operations per core-second | 33,303; 38,967; 37,109 | 33,938; 36,634; 39,342 |
| Read p99 outside the faults, ms | 11,469; 7.8; 10.0 | 25.6; 401; 8.1 |
| Transaction p99 outside the faults, ms | 13,042; 41; 57 | 99; 449; 44 |
| Within the limits | No; yes; no | No; no; yes |
| Requests that failed, outside the faults and in them | 161,548 and 0; none; none | None; 10,927 and 5,587; none |
| Seconds that count as faults | 18; 17; 17 | 27; 26; 28 |

The new program's failures were requests still queued at the end of its run. Whether that was only the host is not known. The hot key was not timed again.

## With the fixes up to bug 270

The same again, on `6de72b7` and `2f897de`. No run had a wrong answer or a failed request, and no cost for a row operation shows.

| | `6de72b7` | `2f897de` |
|---|---|---|
| The machine's wait for its host's cores, s | 82; 1; 2 | 14; 2; 2 |
| Row operations per core-second | 36,070; 41,927; 39,487 | 38,178; 42,046; 41,436 |
| Read p99 outside the faults, ms | 1,081; 7.9; 81 | 9.1; 7.0; 7.0 |
| Transaction p99 outside the faults, ms | 1,237; 44; 139 | 52; 37; 36 |
| Within the limits | No; yes; no | No; yes; yes |
| Seconds that count as faults | 17; 17; 17 | 26; 26; 26 |
