# Work that can wait leaves cores idle

## The problem

A ledger's p99 should stay within 1.5 times beside counts, scans, feeds and a flood of low priority. [Long reads](long-reads.md) had half of the cores, and [a name's share](callers.md) fell only once the node was loaded.
`bench neighbours` was written to see whether that is enough. Beside counts and scans it was not, by 5 to 21 times. Requests wait for cores long before a batch is 3 ms late, and a page costs several times its reading once it has been sent, passed on and encoded.

## Options

| Option | Why not, or what it does |
|---|---|
| A smaller fixed share | Wastes a large node that serves little else, and knows nothing of the node's other work or of other programs |
| Threads of low priority | One that the kernel leaves waiting keeps its locks, and holds up Go's collector |
| Give way to the load, sooner | Cached gets are in no measured queue, and the signal comes only after the harm |
| **Follow the idle share of the cores, as the kernel counts it** | It covers every cost, wherever that arises on the machine. Long reads rest, and a name of low priority is cut, until 40% are idle |

Each has a floor, so neither is starved. Stolen time is left out, since giving way would bring none of it back.

## Figures

Three nodes share four cores of a machine that ran nothing else but the other two interfaces' clusters, with 100,000 shipments. The ledger sent 70,000 requests a second through Go, 23,000 through the stream and 5,060 over HTTP, for 5 s a cell.
No call of the ledger was refused, and no answer was wrong. Each cell is its reads' and its transactions' p99 in ms. The first 2 s beside a neighbour are left out.

```sh
taskset -c 4-6 bench/bench neighbours --waybill ./waybill --cpus 0-3 --neighbour-cpus 7-11 --rows 100000 --duration 5s --interfaces go
```

| Through | Run | Alone, first | Counts | Scans | Feeds | Flood | Alone, last |
|---|---|---|---|---|---|---|---|
| Go | No cores kept idle | 7.6; 19 | 22; 62 | 39; 94 | 6.3; 18 | 15; 47 | 4.6; 15 |
| | 1 | 7.7; 24 | 5.2; 19 | 6.3; 20 | 4.5; 18 | 4.8; 18 | 4.3; 18 |
| | 2 | 5.6; 17 | 5.4; 18 | 5.7; 19 | 4.9; 17 | **7.5; 28** | 4.9; 18 |
| Stream | No cores kept idle | 4.7; 13 | 35; 82 | 104; 1,163 | 5.8; 17 | 124; 238 | 8.5; 23 |
| | 1 | 6.2; 18 | 9.1; 23 | 8.9; 23 | 7.2; 20 | **49; 108** | 13; 32 |
| | 2 | 3.7; 11 | **5.7; 15** | **6.5; 20** | 4.8; 14 | **12; 31** | 7.7; 19 |
| HTTP | No cores kept idle | 24; 31 | 34; 69 | 56; 132 | 3.0; 7.7 | 67; 139 | 4.9; 8.4 |
| | 1 | 4.5; 10 | 5.1; 9.7 | 5.6; 12 | 3.7; 8.4 | **8.6; 20** | 2.9; 6.6 |
| | 2 | 2.7; 6.1 | **4.7; 10** | 3.8; 8.6 | **4.6; 9.0** | **7.1; 18** | 3.1; 7.0 |

Bold cells of the two runs are over 1.5 times their first run alone. The first and last runs alone differ by up to twice, and once by five times, so only the floods through the stream and HTTP miss beyond doubt, and a cell near the limit shows little.
A flood has at most 16,384 calls open and drops the rest, so the nodes saw only a small part of what it offered.

**The price.** Beside this ledger, counts fell from 8 to 10 M rows a second to 1.1 to 2.5 M. Scans fell from 3.4 to 0.8 or 1.0 M through Go, from 2.7 to 0.05 or 0.11 M through the stream, and from 0.7 to 0.1 M over HTTP.
The flood was served a fifth to two fifths as much. With no other traffic, none of them is paced.

## What each change gained

Single runs of 2 to 3 s on four cores of a crowded machine, so they are rough. Each cell is how many times the reads' and the transactions' p99 grew, through Go, the stream and HTTP.

| Beside | Change | Go | Stream | HTTP |
|---|---|---|---|---|
| Counts | Before, with everything on the same four cores | 9.2; 5.0 | 16; 15 | 8.3; 6.3 |
| | Rests | 1.4; 1.4 | 2.1; 1.5 | 2.6; 1.6 |
| Scans | Before | 6.4; 5.5 | 21; 16 | 8.5; 7.0 |
| | Rests | 1.9; 1.9 | 4.3; 2.7 | 6.2; 3.7 |
| | The same, with the nodes on two cores of their own | 1.1; 1.6 | 6.5; 6.1 | 1.8; 3.9 |
| | And pages that shrink to 256 rows while the workers rest | 1.2; 1.5 | 3.1; 2.3 | 1.6; 1.9 |

**A wrong guess.** We took a lower share for enough against a flood. Over HTTP it cut the flood from 6,071 calls a second to 118, and the ledger gained nothing, since 5,950 refusals cost as much.
A caller without credit now hears of a refusal only after 2 s, so one with a bound on its open calls slows down. One with no bound, or with deadlines under 4 s, still costs a get for each.

## What stands in the way

- A flood through the stream or HTTP still costs its refusals and waits: 6,500 refusals a second on the stream, where the ledger alone took 3.4 of the four cores. As any flood begins, it is cut only after some periods.
- Feeds that start together over HTTP or gRPC each ask every range for the time. As 192 began, the ledger's p99s were 89 to 217 ms for two seconds. A Go program's followers share that call.
  A node's could too, but one caller's unavailable range would then hold up the others' periods. Not built.
- A node gives changes to 64 callers, so three refuse 308 of 500 feeds.
- Long reads wait in one queue, whatever their names. A priority does nothing among them, and a scan of two pages waits behind 64 counts.
- A node knows only its own machine's cores. It does not slow its pages for another node that passes them on, except that this one rests as it encodes for HTTP and gRPC.
