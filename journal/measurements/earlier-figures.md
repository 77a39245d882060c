# Earlier figures

These stood in the manual until it was cut to the figures of the current code. They are of protocol 5 or earlier unless they say otherwise, and "protocol 4" to "protocol 6" stand for those releases.
Figures are the median of three runs, with their range in brackets, on 32-core AMD EPYC virtual machines with the nodes on cores 0–11. [The headline's runs](headline.md) has each run, and [another file](permits-and-hedges.md) those of protocol 7.

## Targets

"Rough" marks single runs on a machine that other work shared.

| Traffic | Target | Measured | Verdict |
|---|---|---|---|
| [Machine size](../../docs/reference/performance.md#machine-size), everything running | 60,000 row operations per core-second | 40,000 at 230,000 requests/s | Missed |
| Its p99, with no second left out | 10 ms for reads, 50 for transactions | 78 and 228 ms | Missed |
| p99 at half of the top rate | 5 and 15 ms | | Not measured again |
| p99.9 at machine size | 50 and 250 ms | 647 and 770 ms | Missed |
| [Peer size](#peer-size), one handle | 175,000 per core-second, and 560,000 requests/s | 123,000 at 200,000, and 148,000 at 560,000 in one run, both over the reads' limit | Missed; protocol 4 kept that limit at 200,000 |
| Peer size, 64 handles | 120,000 | 75,800 at 350,000 requests/s | Missed |
| [The Go library's CPU](../decisions/client-cost.md#on-an-idle-machine) for a request | 6 µs, with no network | 21 (20–24) µs on four cores, with real sockets | Missed |
| [A client paused for 1 s](../decisions/client-backlog.md#where-it-stands) at 75% of its top rate | Back in 5 s | 3.5 (1.5–8.5) s if it bounds nothing. Rough, with `DB.Go`: 2.5 s, and once over 5 | Missed in one run of three |
| A client offered too much | 80% of its peak at three times; half at 1.5 times if it bounds nothing | Rough: all of it with `DB.Go`. If it bounds nothing, 56% (32–80) on one core and 67% (41–79) on two | Met; missed in one run of three |
| [The cluster offered three times its capacity](#overload) | 80% of peak goodput, flat memory, the old rate in 5 s | Protocol 4, rough: all three on the 7% mix, with most transactions late | Not measured again |
| [Other languages' stream](#other-languages) | Half of the nodes' rate per core with Go, each at its top rate | 39% | Missed |
| p99 during a backup or import | Up by a quarter at most | The first release: [4 to 40%](#slow-requests) | Not measured again |
| p99 during a purge | The same | | Not measured |
| [p99 during a repair](terabyte-node.md#repair) | The same | In two runs, up by 10 and 15% for reads, and 32 and 17% for transactions | Missed for transactions in one |
| Requests that meet a handoff, at 2,000 moves/s | p99 of 10 ms, none fails | [Only at 50 moves/s of one range](#slow-requests) | Not measured |
| A node killed or cut off at peak | No range away over 250 ms | At machine size, the slowest call took 2.2 s | Missed |
| [A zone lost](../../test/README.md#drills), with 3,700 replicas a node and light traffic | No range away over 3 s | 1.9 (1.8–1.9) s | Met, but see [known issues](../../docs/reference/known-issues.md) |
| [One hot key](#one-hot-key) | 6,000 commits/s, and no slower than protocol 4 | 6,000 within the limits; 1.6 times its commits from 16 callers of one handle | Met |
| [Several contended keys](#several-contended-keys) | Six ratios to PostgreSQL | Transfers: 0.67, 1.09, 2.05 and 3.17×. A shared counter: 5.4 and 14.6× | Missed for one caller's transfers, and barely for the counter with 512; met otherwise |
| [100 clients that start together](../../internal/client/route/README.md#cost) | Within the limits after a second | With 60 nodes, read p99 is 21 to 30 ms in the second second. With 200,000 ranges it stays at 11 to 65 | Missed |
| [Fleet](fleet-earlier-runs.md) | 2.3 M row operations/s for 20 minutes on 240 cores, within the limits | 2.3 M for 20 minutes on 168 cores, through faults and with no failed request, but with a p99 of 1.9 s for reads and 2.1 for transactions | Met for the rate; missed for latency |
| [Faults at that rate](fleet-earlier-runs.md#faults) | No range away for over 3 s; p99 back in 10 s | 2.4 s; back to its usual level in 3 to 8 s | Met in the last run |
| Rate per core at 120 nodes against 6 | 70% | [22%](fleet-earlier-runs.md) | Missed |

| Storage and bulk work | Target | Measured | Verdict |
|---|---|---|---|
| [Restore of 170 links](#long-chains), from storage like S3 | 1.2× one full backup, at 20 GB | 2.0× its time at 2.9 GB. At 20 GB, with backup format 4: 1.03×, and pair by pair 0.7, 2.0 and 0.9× | Missed at 2.9 GB; not run again at 20 |
| Restore, one copy for each core-second | 60 MB from that chain; 120 from one full backup | 35 MB; 88 | Missed |
| Mean object of a full backup; mean read of that restore | 32 MiB; 1 MiB | 54 MiB; 1,111 KiB | Met at 20 GB on three nodes; missed at 2 GB |
| [Import](#bulk-work) | 5× `COPY` | 5.4 and 5.2×, in two runs; 6.4, 4.3 and 5.2× in three of a later build | Met in four of five |
| Full backup | 5× `pg_dump` | 5.4 and 4.2×, in two runs; 4.2× in [two of a later build](../decisions/heavy-chains.md#the-second-run-at-20-gb) | Missed |
| [Purge of a span](#bulk-work) | As fast as importing its rows | 3.6 and 3.5 times as fast, in two runs of 30 M rows with no traffic | Met |
| [A partner's file](#bulk-work), beside traffic | 2× `MERGE`, with p99 up by a quarter at most | In one run, 2.04×; up by 27% for reads and 11% for transactions | Barely met for speed; missed for reads |
| [A short scan behind a million deleted rows](#bulk-work) | 3× one behind none | 1× in one range. Across 32 ranges, 60× | Met in one range |
| [Export memory; planning a restore](#long-chains) | 64 MiB each; first rows in 2 s | 49 to 58 MiB live; 36 MiB, and first units in 0.14 s | Met |
| [Loss with the whole cluster](../../docs/tasks/backup.md) | 10 s | 9.3 s | Met |
| [A standby](#standby) takes over | 10 s, at any size | 2.3 s at 1.65 GB and 1.9 to 4.6 s at 10 GB, while a node dies | Met at those sizes |
| A standby follows machine size | 15 s behind, on half of the primary's CPU | At most 9.7 s, on 40%, in two runs at 200,000 requests/s, while it is read and its nodes and the storage are killed | Met at that rate |
| [A node of 1 TB](terabyte-node.md): collection's reads a day; space; write amplification | 0.1 TB; 1.15; 15 | In a model: under 0.1 TB; 1.08; 12 to 14 | Met in the model |
| [The same](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb): file reads for a cold get; for a timeline | 1.2; 3, with 6 GB of indexes and filters | In the model, with 7.5 GB: 1.05; 1.35. With 6 GB, a get takes 1.10 to 1.16, and 1.24 once the store has grown by 23% | Met in the model; the timeline only with 7.5 GB |
| The same: an absence that needs no copy; a bad block | 4 hours; only its ranges are copied | 4 hours in the simulator, at 1.13 times the bytes missed; on real nodes, 6.5 minutes; one range | Met in the simulator; met |
| [Repair](terabyte-node.md#repair), from each sender | 250 MB/s | 196 and 234 MB/s, for 4.3 GB beside 100,000 requests/s | Missed |
| [An idle node](../../test/scale/README.md#an-idle-node) | 2% of a core and 150 MiB, for every node | 1.3% and 86 MiB on average among 66 nodes; at most 2.3% and 108 MiB. More among 1,006 | Met on average |

## Running the comparison

`bench/` is a Go module of its own. It needs Linux, about 32 GiB of memory and PostgreSQL's programs;
etcd is built in. It starts each system on loopback, measures it and prints a table.

```sh
go build -o waybill ./cmd/waybill && go build -C bench
alias bench='taskset -c 12-31 bench/bench --waybill ./waybill --postgres /usr/lib/postgresql/18/bin'
bench traffic    # searches for each system's highest rate
bench callers    # callers that wait for each answer, beside tarantool from the PATH
```

| Peer | Set up as |
|---|---|
| PostgreSQL 18.6 | A primary and two standbys, `ANY 1`; data in memory, no checkpoints, prepared statements. Serializable transactions in two round trips on 64 connections; point reads at read committed on 36 |
| PostgreSQL, pipelined | The same, but reads that wait together share packets on 12 connections, as Waybill's client has them do |
| etcd 3.7.5 | Three members, linearizable reads, all requests to the leader |
| Tarantool 2.6 | A primary that syncs, and two replicas. It is a ceiling: it waits for no replica, keeps no history and holds all in memory |

## Standby

A [standby](../../docs/tasks/standby.md) of three nodes on cores 26–31 follows the machine-size run, with links every 5 s. The primary loses a node and has one cut off, as ever.
When the traffic ends, the primary makes one more link, and the standby is promoted. The node with its job is killed in the middle of that, and stays away.

```sh
alias drill='taskset -c 12-25 bench/bench standby --waybill ./waybill --rows 1500000 --cache 48MiB --rates 200000'
drill
drill --kills --cold-gb 8.4 --duration 40s    # or 130s
```

The second command adds rows that the traffic leaves alone. Every 12 s or so it kills the node with the standby's job or the blob server, in turn, for 4 s.
It also keeps taking the standby's fingerprint, which counts in that one's CPU time.

| | 10 GB, with kills, for 130 s: two runs | The same for 40 s, in an earlier build | 1.65 GB, in an earlier build |
|---|---|---|---|
| Median lag, sampled four times a second | 3.5 and 3.9 s | 3.9 s (3.4–3.9) | 3.8 s (3.7–4.0) |
| Greatest lag | 9.5 and 9.7 s | 9.7 s (8.9–10.1) | 11.9 s (11.3–14.7) |
| Greatest age of the backup's newest link | 8.9 and 9.4 s | 9.6 s (8.4–9.7) | 11.6 s (11.0–14.2) |
| The standby's CPU time, as a share of the primary's | 40% in both | 36% (34–36) | 9% (7–11) |
| From the order to promote until a write has committed | 1.9 and 2.1 s | 3.1 s (2.9–4.6) | 2.3 s (2.1–2.5) |
| Fingerprints that equalled the primary's, in all runs | 24 of 24 | 23 of 23 | 6 of 6 |

Nearly all of the lag is the wait for a link. It peaks while the storage or one of the primary's nodes is away. In the last column's build, links also waited behind the workload's full backup.
The runs of 40 s end while the lag after an import is still rising, and those of 130 s pass that peak. In these no request failed, but the primary was over the latency limits:
its p99 was 14 and 15 ms for reads, and 54 and 56 for transactions.

Both runs of protocol 5 ended. Three of earlier builds, on busy hosts, [had to be stopped](headline.md#the-standby). The one that kept its stacks led to [a bug](../bugs/1180-standby-parked-by-crashes.md) that is fixed.
The first load and the loading of the ledger come before the timed part, and the lag then reaches 43 s. The journal has [the earlier builds' runs](../decisions/standby.md#figures).

## Peer size

The simple mix on 1 M rows, for a minute, with a goroutine for each request and default garbage collection. Waybill's load had 20 cores, and no request failed.
The peers ran beside protocol 4, on another machine of the same kind, with the load on 12 cores and rates chosen from the short runs below.

```sh
taskset -c 12-23 bench/bench --waybill ./waybill --postgres DIR traffic --systems NAME --rates R
taskset -c 12-31 ./waybill workload ledger --nodes 3 --node-cpus 0-11 --mix simple --quiet --shipments 1000000 \
    --handles 64 --processes 16 --rate 350000    # or: --handles 1 --rate 200000
```

| | Requests/s | Row operations per core-second | Read p99, ms | Transaction p99, ms | Within the limits |
|---|---|---|---|---|---|
| Waybill, 64 handles in 16 processes | 350,000 | 75,800 (74,100–78,100) | 9.6 (9.3–9.7) | 25 (25–26) | 3 of 3 |
| Waybill, one handle | 200,000 | 123,000 (113,900–125,700) | 10.5 (9.9–11.5) | 21 (20–23) | 1 of 3 |
| | 350,000 | 121,800 (102,400–131,500) | 17 (15–27) | 34 (27–50) | None |
| The same, in one run | 560,000 | 147,600 | 13 | 27 | No |
| One handle, on another machine | 200,000 | 117,600 (101,300–118,400) | 10.8 (10.1–13.0) | 22 (20–25) | None |
| Protocol 4, in turn with that | 200,000 | 87,500 (85,900–93,500) | 9.0 (8.2–9.3) | 20 (19–21) | 3 of 3 |
| PostgreSQL, pipelined | 140,000 | 17,500 (17,400–17,900) | 4.3 (4.3–4.4) | 28 (28–29) | 3 of 3 |
| etcd, two runs | 24,000 | 3,700 and 3,790 | 6.7 and 6.2 | 12 and 11 | Both |

**With one handle, protocol 5 misses the reads' limit where protocol 4 kept it,** though a core does a third more. No lower rate was tried.

Runs of 2 s pay for few compactions. These are the highest rates tried at which their median was within the limits, and the plot has all rates.

| For 2 s | Requests/s | Row operations per core-second | Read p99, ms |
|---|---|---|---|
| Protocol 4, one handle | 250,000 | 89,600 (85,900–95,600) | 9.8 (7.7–10.9) |
| Protocol 4, 64 handles in one process | 100,000 | 36,000 (26,800–36,700) | 8.0 (7.8–9.2) |
| The first release, one handle | 100,000 | 33,300 (30,900–36,200) | 8.0 (7.7–9.6) |
| PostgreSQL | 100,000 | 10,600 (10,600–11,100) | 8.5 (6.8–12.3) |
| PostgreSQL, pipelined | 140,000 | 16,800 (16,100–16,900) | 6.0 (5.9–18.3) |

![p99 latency against load, for two earlier releases and the peers](latency.svg)

## Slow requests

Figures are in milliseconds, and those of `bench tail` are the first release's. `bench faults` also kills, pauses and cuts off a node under traffic.

| Command | Requests | Read p99 | Transaction p99 |
|---|---|---|---|
| `bench tail --rows 500000 --cache 48MiB --rates 30000 --duration 5s` | Alone | 3.6 (3.5–3.7) | 9.6 (8.5–11.7) |
| | During full backups, back to back | 3.8 (3.5–3.9) | 10.7 (9.0–10.8) |
| | During imports and aborts, back to back | 4.3 (4.1–4.5) | 13.4 (13.0–14.1) |
| `bench handoff --duration 5s` | Those that overlap one of 220 handoffs of their range | 2.9 (2.6–4.8) | 6.8 (6.1–9.6) |

## Overload

`go test ./test/overload -run Three -deadline 5s -txns SHARE -v`, and `-run Short` for the last row. Three nodes share two cores, and 200 handles send three times
their capacity for 10 s. Capacity is what 200 callers get who wait for their answers. Figures are calls a second over the whole burst, and
timely answers are those within the latency limits. Other work shared the machine and its disk, so they are rough.

| Transactions | Clients' cores | Runs | Capacity | Answered within 1 s | Timely | Of which transactions | Largest node grew by | 5 s after the end |
|---|---|---|---|---|---|---|---|---|
| 7% | Up to 9 | 2 | 32,300–40,500 | 43,900–52,000 | 7,800–33,200 | 110–1,000 | 142–165 MiB | The old rate |
| 50% | Up to 6 | 3 | 11,800–14,200 | 14,200–19,000 | 6,500–7,800 | 1,650–2,220 | 189–224 MiB | The old rate |
| 50% | The nodes' two | 4 | 6,200–7,000 | 2,800–5,300 | 30–140 | 10–60 | 50–76 MiB | The old rate |

So most transactions are late while such an overload lasts. The nodes grow mostly by their write buffers, and the room for garbage that those bring.
[The journal](../decisions/overload.md) has other designs, and what admission costs. `bench overload --handles N` runs the simple mix at any rates.

## One hot key

Sixteen client handles share the keys. `bench hot --duration 2s --rates R` sends one header interactive commits, a fifth of them
across ranges, and 3,000 reads a second. With `--endpoints`, it and `bench contended` use a running cluster.

| Commits/s | Commits' p99, ms | Reads' p99, ms |
|---|---|---|
| 6,000 | 19 (17–73) | 4.1 (4.0–6.2) |
| The same, with protocol 4 in turn | 20 (17–20) | 3.8 (3.7–3.9) |
| 620, with protocol 4, against 48 nodes on 12 other machines where a get takes 2 ms; two runs of 8 s | 26, 29 | 3.7, 4.7 |
| 1,000, the same | 35, 37 | 3.5, 4.1 |

A key's lock visits the clients that want it one after another, at a round trip each. So on a saturated key a transaction waits up to the number
of clients times the round trip, and then for its commit. With 16 clients, that passes 50 ms once a round trip takes more than about 2.5 ms.

It also counts commits a second [with and without a `tx.Add`](../decisions/assumed-adds.md), and through one handle. The peers ran beside the first release.

| | Waybill | Protocol 4, in turn | PostgreSQL | etcd |
|---|---|---|---|---|
| Read, add and write; 16 callers | 7,360 (6,080–7,620) | 4,690 (4,290–5,270) | 593 (541–612) | 435 (416–458) |
| One-shot `Add`; 256 callers | 63,300 (40,300–64,300) | 36,800 (35,700–43,400) | | |

| Command | Result |
|---|---|
| `bench handover --rows 200000 --rates 120000 --handles 16 --duration 12s` | A post adds 223 (206–249) µs to the servers' CPU, and a hand-over 276 (251–359), or 1.0 to 1.7 posts. These are differences between runs, and the posts' share includes the syncs that all writes then use. Three runs of 5 s gave 1.7 to 2.6 posts |
| `bench recovery --rows 200000 --rates 120000 --handles 16` | In nine kills under the ledger mix, with no lease moves, no request failed. The transactions' p99 was under 50 ms in every second from 2 to 5 s after the kill until the run ended, 13 s after it |

## Several contended keys

[The client's manual](../../docs/reference/go.md#contended-keys) says how such transactions behave.

```sh
bench payments --duration 1500ms
```

| Shape | Each transaction |
|---|---|
| `transfer` | Reads and then writes two of 100,000 accounts, drawn from Zipf 1.0, and adds an entry. The hottest account is in a sixth of them |
| `total` | Changes a header of its caller's own, writes a new row and adds to one shared counter |
| `trio` | Is a transfer among three accounts: one of eight, one of eight others, and any |
| `wide`, `slow` | Is a `transfer`, but one in a hundred has twenty accounts, or thinks for 20 ms before it writes |
| `pair` | Is a transfer between two of the same four accounts |

Waybill's callers share 16 handles. PostgreSQL 18.6 has two standbys and a pool of 16 connections, since a larger one is slower. It uses row locks at read committed, and sends
the writes with the commit. After each shape, every balance must match the entries. `bench payments --help` has more shapes, and `--delay` and `--faults` add distance, lease moves and a kill.

### Transfers and totals

Commits a second.

| Shape | Callers | Waybill | PostgreSQL | Times | Target | Met |
|---|---|---|---|---|---|---|
| `transfer` | 1 | 385 (371–451) | 577 (565–749) | 0.67 | 0.75 | No |
| | 16 | 3,320 (3,130–3,650) | 3,050 (2,920–3,390) | 1.09 | 1 | In two runs of three |
| | 64 | 6,800 (6,780–7,340) | 3,310 (3,210–3,560) | 2.05 | 2 | In two runs of three |
| | 512 | 10,900 (6,430–11,000) | 3,430 (3,230–3,500) | 3.17 | 3 | In two runs of three |
| `total` | 16 | 4,090 (1,490–4,130) | 763 (681–777) | 5.4 | 3 | In two runs of three |
| | 512 | 12,000 (7,430–13,000) | 819 (693–828) | 14.6 | 15 | In one run of three |

The machine lost much time to its host in Waybill's second run, which gave most of the worst figures here, below and for the one hot key. The journal has [every run](../decisions/long-queues.md#on-an-idle-machine).
A commit across ranges takes two rounds of replication where PostgreSQL takes one, [for these reasons](../decisions/one-round.md).
With 512 callers, a transfer's p99 is 510 (400–1,030) ms, against PostgreSQL's 200 (200–240).

### Other shapes

Commits a second from 64 callers. The runs with faults last 4 s, and begin with the kill.

| Shape | Waybill | p99, ms | PostgreSQL | p99, ms |
|---|---|---|---|---|
| `wide` | 4,850 (860–4,880) | 84 | 2,610 (1,960–2,850) | 85 |
| `slow` | 5,720 (1,520–5,870) | 75 | 2,880 (2,370–2,960) | 75 |
| `trio` | 1,690 (375–1,900) | 237 | 1,990 (1,640–2,020) | 74 |
| `transfer --delay 2ms` | 3,210 (786–3,310) | 76 | 601 (563–702) | 248 |
| `wide --delay 2ms` | 2,360 (667–2,380) | 186 | 412 (401–463) | 402 |
| `slow --delay 2ms` | 3,160 (686–3,200) | 87 | 672 (670–701) | 238 |
| `trio --delay 2ms` | 553 (137–556) | 415 | 286 (279–289) | 508 |
| `wide --faults` | 2,380 (371–2,470) | 133 | | |
| `slow --faults` | 3,360 (557–3,430) | 89 | | |
| `trio --faults` | 861 (158–891) | 1,820 | | |

A transaction passes on only its hottest key before it is durable. So two keys that are equally hot are slower than in PostgreSQL. Where a balance need not be read, make it a [counter](../../docs/reference/go.md#counters).

### Three times the load

`--callers 16,128 --overload 3 --deadline 1s`. The table gives the commits in time, as a share of the better rate from those callers. The target is 80%, which `Update` and HTTP with locks miss in some runs.
Their `pair` figures are of 1 and 3 s in the first and third runs. The others are of earlier builds, and single runs for `transfer`.

| Callers use | `pair` | `transfer` |
|---|---|---|
| `Update` | 70, 72, 87 and 90% | 156% |
| `Begin`, and their own retries | 88% (87–90) | 237% |
| HTTP without locks | 109% (82–113) | 193% |
| HTTP with locks after a conflict | 82, 82, 91 and 50% | 223% |

Transfers exceed 100%: 128 callers do not reach their best rate, and those that queue for the hottest accounts can run out of time while the others go on.

## Bulk work

`bench bulk`, on one million unsorted rows (280 MB), in seconds. The blob server and the client programs run on the load's cores.
PostgreSQL ran in turn with Waybill. There were two runs.

| | Waybill | PostgreSQL | |
|---|---|---|---|
| Import of a CSV file | 0.97 and 1.03 | 5.23 and 5.32 | `COPY` into a table with a primary key |
| Abort of such an import | 0.16 and 0.17 | | |
| Full backup | 0.20 and 0.23 | 1.08 and 0.97 | `pg_dump`, uncompressed |
| Restore into a new cluster | 0.51 and 0.59 | 2.26 and 2.52 | `pg_restore` |

A fresh virtual machine's first import has taken over 2 s. On one that gives its free memory back to the host, protocol 4's restore took 0.9 to 1.3 s. [Imports](../../docs/tasks/import.md) has other inputs.

`bench merge --rows 5000000 --duration 8s` applies a partner's file, a fifth of it cancellations, at the default `import_rate` and beside 50,000 requests/s. In one run that took 30.9 s.
PostgreSQL, with no traffic, took 62.8 s for `COPY` and `MERGE`. The p99 rose from 4.2 to 5.4 ms for reads, and from 17.3 to 19.2 for transactions.

`bench purge --rows N` imports rows and purges them, with no traffic. Each row below is one run. Memory is the largest node's peak; the purge's includes what the import left.

| Rows | Import, s | Purge, s | Memory in the import, MiB | In the purge, MiB |
|---|---|---|---|---|
| 6 M | 2.4 | 0.65 | 1,462 | 1,474 |
| 30 M | 9.9 | 2.7 | 2,379 | 1,982 |
| 30 M | 10.3 | 3.0 | 1,895 | 1,832 |
| 60 M | 21.2 | 5.5 | 2,124 | 2,124 |

`bench queue` times a scan for one row, in milliseconds, before and after all nodes are killed. This is one run, on a machine whose other cores were busy.

| Behind | First | Median | First after the restart | Median |
|---|---|---|---|---|
| No deleted row | 0.38 | 0.16 | 0.36 | 0.16 |
| A million, in one range | 0.32 | 0.16 | 0.27 | 0.15 |
| A million that an import spread over 32 ranges | 11 | 9.2 | 9.3 | 9.9 |

A scan makes a round trip to each range that it crosses, however empty.

## Chains

`bench chain` has a million rows, and 168 incrementals that each rewrite 0.7% of them. Times are in seconds.
[Backups](#long-chains) has a chain with deletions and imports.

| | Waybill | The first release |
|---|---|---|
| Incremental with no change | 0.041 (0.040–0.044) | 0.029 (0.026–0.033) |
| Incremental of 1 MB | 0.109 (0.105–0.111) | 0.071 (0.068–0.072) |
| Full backup of the final state | 0.42 (0.40–0.46) | 0.51 (0.49–0.58) |
| Restore of the 170 links | 0.91 (0.76–0.99) | 0.97 (0.94–1.70) |
| Restore of that full backup | 0.61 (0.54–0.62) | 0.90 (0.85–0.97) |

## Long chains

[`bench heavychain`](#running-the-comparison) builds 170 links of the ledger, with overwrites, purges, and seven imports of which three abort. Its storage takes 30 ms over each request,
carries 90 MB/s on a connection, and answers 503 beyond S3's rates for a prefix, which no run reached. Each restore goes into an empty cluster, and every row is compared. All were exact.

Three nodes with default settings shared 12 cores and one disk of an idle 32-core AMD EPYC virtual machine. Figures with a range are medians of three, and the others single runs.
The first two columns were taken in turn. The last was not taken again with format 5; its blob server kept the chain in memory.

| | 2.9 GB (`--rows 15000000`) | The same with format 4 | 20 GB (`--rows 100000000 --churn 1.52`), format 4 |
|---|---|---|---|
| Full backup; increments | 1.16 GB; 1.74 GB | 1.15 GB; 1.82 GB | 7.7 GB; 12.3 GB |
| The full backup's objects | 33 of 33 MiB | 32 of 34 MiB | 137 of 54 MiB |
| Restore of the chain's end | 6.6 s (6.4–6.8) | 6.6 s (6.3–6.7) | 33.1 s (30.4–43.0) |
| Its reads | 9,792 of 292 KiB | 9,507 of 309 KiB | 17,564 of 1,111 KiB |
| Restore of one full backup of that state | 3.2 s (3.2–3.3) | 3.5 s (3.4–4.0) | 32.1 s (21.7–46.6) |
| MB of one stored copy for each core-second: the chain; one full backup | 35 (33–37); 88 (81–89) | 34 (32–36); 52 (43–55) | 36 (35–37); 48 (36–51) |
| `backup verify`; expiry of all but the last state | | | 20.4 s; 52 s |

Only fetching, hashing and writing three copies gives 200 MB a core-second there. This chain changes rows all over, so no part of its full backup is stored as it is. [The journal](../decisions/sheets.md) has other kinds of value, and where the time goes.

These Go benchmarks ran on shared cores, the first two on four:

| `go test -run '^$' -bench` | Case | Result |
|---|---|---|
| `Plan ./internal/backups/archive` | 170 links of 60,000 spans | 36 MiB. The first units are cut in 0.14 s from storage that answers at once, and the rest while rows move |
| `GetFrom ./internal/backups/archive` | One key from 170 links, not compacted | 3.4 MB read on average: a block of each link, down to the one that decides |
| `ExportMemory ./internal/jobs/restore` | 10 million tombstones, a key with 100,000 versions, and 320 values of 1 MiB | The live heap of the node and the blob server together grows by 49 to 58 MiB in eight runs with `-cpu 8,32` on a busy machine. In half of them each upload takes a second. With garbage not yet collected, at most 62 MiB |

`go test ./test/e2e -run AbortAcross -abort-ranges 10000 -v` aborts an import in 10,000 ranges while its keys are being
written, with backups before, during and after. In four runs the import took 11 to 19 s, and the abort 0.8, 0.9, 18 and 18 s:
it clears only one range for each node at a time if the job's node is serving clients as it begins.
Twenty moments restored exactly, and the chain gave each of several thousand writes at its own timestamp.

## Continuous backup

Three nodes shared an eight-core virtual machine. `bench weekchain --repeats 5 --times 30` writes a million rows and 1.5 million
changes as 170 links and as 60,480, and has a schedule join the latter, which took 312 s all at once. Thirty random times restored exactly. Medians and ranges of five, taken alternately:

| | 170 links | A week of 10 s links |
|---|---|---|
| Open and list | 30 ms (26–33) | 74 ms (72–78); 48 s before joining |
| Dry run | 0.54 s (0.50–0.59) | 0.54 s (0.53–0.55) |
| Restore | 1.42 s (1.19–1.47) | 1.39 s (1.27–1.87) |

Under `workload ledger --quiet --lease-moves 500 --shipments 300000 --ranges 1500 --rate 25000`, on five cores, three runs of a minute each, alternately, in which no links were joined:

| | No schedule | `--every 10s` |
|---|---|---|
| Row operations per core-second | 8,018–8,178 | 8,004–8,530 |
| Read p99, transaction p99 | 19–26 ms, 37–52 ms | 14–22 ms, 32–53 ms |
| Longest time from a commit to its published link | | 9.3 s, over 22 links |
| The three nodes when idle, one run | 0.13 of a core | 0.21 |

[The format](../../docs/reference/backup-format.md) is specified for other readers.

## A lone client

`bench lone --duration 6s`, with the client on 12 cores: the median latency of one call at a time, in milliseconds. Most of the command line's time is the program's start.

| | Go client | The first release | Plain gRPC | Command line |
|---|---|---|---|---|
| Get | 0.20 (0.20–0.23) | 0.29 (0.23–0.29) | 0.50 (0.47–0.54) | 22 (22–23) |
| Get, p99 | 0.38 (0.35–0.44) | 0.50 (0.38–0.57) | 0.90 (0.77–1.78) | 26 (25–26) |
| Put | 1.09 (1.01–1.09) | 1.30 (1.11–1.37) | 1.36 (1.27–1.42) | 23 (23–23) |
| Put, p99 | 1.61 (1.53–1.75) | 1.88 (1.57–1.94) | 2.1 (2.1–2.4) | 27 (27–27) |
| One-shot `Add` | 1.01 (0.92–1.02) | | | |
| `GetMany` of 100 keys | 0.66 (0.63–0.68) | 1.71 (1.50–1.80) | | |
| Scan of 100,000 rows | 122 (116–129) | 152 (140–155) | | |
| Get of 1 MiB | 1.2 (1.0–1.3) | 1.3 (1.3–1.6) | | |
| Put of 1 MiB | 8.5 (8.4–10.1) | 12 (12–18) | | |

## Other languages

These are medians of three runs, with ranges in brackets, on an otherwise idle 32-core AMD EPYC virtual machine. Three nodes share six cores, without TLS.

```sh
taskset -c 6-31 .ci/clients -v -count 3 -node-cpus 0-5 -run ClientsRates -seconds 2
taskset -c 6-31 .ci/clients -v -count 3 -node-cpus 0-5 -run NodesCost -seconds 3 -rates 100000,125000,150000,175000
```

One process calls for any of 20,000 keys of 200 bytes. A transaction reads one and writes it.

| Client | Callers | Gets/s | p50, p99, ms | Transactions/s | p50, p99, ms |
|---|---|---|---|---|---|
| Java | 1 | 2,780 (2,370–2,970) | 0.31, 2.0 | 731 (541–746) | 1.3, 2.3 |
| | 64 | 66,400 (65,600–71,800) | 0.93, 1.7 | 20,300 (17,200–21,000) | 3.0, 6.2 |
| Python, threads | 1 | 1,940 (1,640–1,970) | 0.50, 0.80 | 486 (406–490) | 2.0, 2.6 |
| | 64 | 6,980 (5,810–8,470) | 8.6, 20 | 1,070 (908–1,080) | 44, 136 |
| Python, asyncio | 1 | 1,670 (1,510–1,750) | 0.58, 0.88 | 464 (349–518) | 2.1, 2.9 |
| | 64 | 3,670 (3,650–3,750) | 11, 46 | 983 (758–1,030) | 46, 152 |
| TypeScript, over HTTP | 1 | 915 (773–1,080) | 0.98, 4.6 | 257 (190–282) | 3.6, 8.9 |
| | 64 | 1,390 (1,220–1,490) | 46, 66 | 669 (477–767) | 92, 159 |

**Through the stream, a core of the nodes does 39% of what it does for the Go client.** That is for the ledger mix on 100,000 shipments, at the highest rate tried that kept
p99 within 10 ms for reads and 50 ms for transactions. The stream's load came from a program in Go that makes the same calls as Python and Java.
[The journal](../decisions/batched-stream.md#figures) has every run, and how the measured build differs from this one.

| Through | Requests/s | The nodes' CPU for one, µs |
|---|---|---|
| The Go client, one handle | 150,000 | 12.3 (12.0–13.4) |
| The stream | 125,000 | 31.7 (29.8–31.8) |

## Feeds

These figures are from `bench follow --rows 300000 --rates 20000 --cache 256MiB`: three nodes, 1,500 ranges, the ledger mix, and 15 or 20 s
with one follower of all keys after as long without. They are rough, since the 22 cores of an AMD EPYC were overloaded by other work.

| | Range of six such periods |
|---|---|
| From commit to delivery, median | 0.27 to 0.54 s |
| The same, p99 | 0.52 to 1.37 s; at worst 1.68 s |
| The nodes' CPU time under traffic | Lost in the noise: from 8% less to 32% more than without the follower. In a profile, exports took 1.5% of a node's time |
| With no traffic | Up to 3% of a core more, for all three nodes together |

## Authors

Authors cost the nodes too little CPU to measure. It would take 9 µs more for each transaction to add 2% to [the ledger workload](../../docs/reference/performance.md#machine-size). Three clusters ran side by side on the same 20 cores of an otherwise idle machine,
each with the 14,000 transactions a second of that workload, six times for 15 s. With a name of 15 bytes a transaction took 170 to 207 µs: from 7.9 µs less to 1.9 more than the mean of the two clusters without.
Those differed from each other by up to 9. Imports and backups were not timed. [The journal](../decisions/authors.md#what-it-costs) has each run, and the bytes.

```sh
taskset -c 20-31 go test -tags clients ./test/clients -v -run AuthorsCost -count 6 -seconds 15 -node-cpus 0-19
```
