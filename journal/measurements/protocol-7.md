# What protocol 7 costs

Stamps, the members' lease and the fence each add a check to a request. These runs took turns with `7f87533c` on 32-core virtual machines that ran nothing else. No answer was wrong, and no request failed.

## The main job

The command is [the manual's](../../docs/reference/performance.md#machine-size). Each row is one machine, and lists its three runs in order. The host's share is in core-seconds of a whole run.

| Build | Row operations per core-second | `7f87533c` | The host took | From `7f87533c` |
|---|---|---|---|---|
| `8456604b`: the fixes of lost data | 38,123; 38,185; 39,331 | 38,765; 40,349; 40,433 | 90; 130; 31 | 139; 61; 89 |
| `00cffe2e`, with hedged reads on | 40,824; 40,923; 42,071 | 40,561; 41,826; 43,216 | 9; 2; 1 | 9; 10; 2 |
| `461e144c`, by default | 39,136; 38,097; 37,488 | 38,635; 40,230; 37,885 | 29; 43; 121 | 56; 22; 121 |

The medians are 5, 2 and 1% lower, and only the first lies outside the other's range. A profile at 25,000 requests/s puts the new checks at about 1% of the nodes' CPU.

| p99 of reads / of transactions, ms | Whole run | Calm seconds | `7f87533c`, calm seconds |
|---|---|---|---|
| `8456604b` | 918 / 1,671; 1,036 / 1,556; 967 / 1,556 | 12.2 / 55; 12.1 / 54; 10.6 / 45 | 14.1 / 62; 10.1 / 41; 10.1 / 46 |
| `00cffe2e` | 918 / 1,688; 963 / 1,573; 668 / 1,737 | 9.8 / 35; 9.9 / 36; 9.5 / 35 | 10.2 / 45; 9.0 / 35; 8.4 / 32 |
| `461e144c` | 1,090 / 1,614; 922 / 1,507; 1,401 / 1,696 | 10.9 / 43; 12.5 / 54; 14.9 / 69 | 13.5 / 63; 10.4 / 43; 18.1 / 74 |

Where the host took time, neither build kept the limits even in its calm seconds.

## A hot key

Commits a second of transactions that update one key, and may add to a counter. They ran after each run of the last row above, with each build's own client.

| Counter | Callers | `461e144c` | `7f87533c` |
|---|---|---|---|
| None | 16 | 7,995; 7,373; 7,266 | 7,700; 6,783; 6,638 |
| | 256 | 29,426; 27,979; 29,571 | 30,211; 28,467; 27,505 |
| On another node | 16 | 3,473; 3,528; 3,327 | 872; 866; 810 |
| | 256 | 8,693; 8,463; 8,305 | 853; 856; 756 |
| In the key's range | 16 | 6,932; 6,036; 6,092 | 3,173; 3,143; 2,952 |
| | 256 | 29,480; 25,119; 26,147 | 3,156; 3,187; 2,936 |

So [the rule for adds](../decisions/assumed-adds.md) gains 2 to 10 times, and costs a key without them nothing that shows.
