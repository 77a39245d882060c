# Permits and hedged reads together

Both are on by default. These runs took turns with `7f87533c` on 32-core virtual machines that ran nothing else, but whose hosts were busy. The commands are [the manual's](../../docs/reference/performance.md).
No run that ended had a wrong answer. Rows are in the order of the runs, and times in ms.

## Later runs

### The main job

Cells are p99 / p99.9 / slowest. No request failed. Each set had a new machine. The second has the fix of [bug 3020](../bugs/3020-false-alarms-used-up-inquiries.md), and its clients noted the hops of slow calls.

| Build | Cores that the host took | Per core-second | Reads | Transactions | Calm p99 |
|---|---|---|---|---|---|
| `901ef8be` | 0.19 | 41,511 | 10.9 / 35 / 165 | 49 / 125 / 1,671 | 10.7; 44 |
| | 0.16 | 42,901 | 10.0 / 23 / 241 | 41 / 91 / 635 | 9.8; 38 |
| | 0.02 | 45,300 | 9.3 / 25 / 157 | 38 / 112 / 272 | 9.0; 34 |
| | 0.01 | 47,917 | 8.6 / 19 / 169 | 34 / 87 / 518 | 8.4; 32 |
| | 0.01 | 47,691 | 9.0 / 19 / 201 | 36 / 86 / 193 | 8.8; 34 |
| | 0.04 | 44,898 | 9.2 / 19 / 119 | 37 / 86 / 618 | 9.1; 36 |
| `553de283` | 0.04 | 40,052 | 19.8 / 123 / 412 | 126 / 283 / 469 | 28.5; 151 |
| | 0.04 | 44,346 | 9.3 / 22 / 141 | 38 / 102 / 245 | 9.2; 37 |
| | 0.05 | 44,006 | 9.1 / 19 / 126 | 37 / 80 / 212 | 8.9; 35 |

In the runs that keep the limits, the kill and the cut add 0.1 to 0.3 ms to the reads' p99. The calm seconds decide it.

**The run that missed by far is not explained.** Commits took up to 0.45 s at their holders as the second import began, and again where its end met the cut. A probe's syncs took under 25 ms throughout.
The two runs after it had a smaller rise as that import began, to a reads' p99 of 23 and 15 ms. On both machines the first run was the worst, and cost the host 8 to 14% more CPU than the median. So memory that a virtual machine touches for the first time is a suspect.

### Short freezes

`noisy+freeze=2ms-40ms` ran for 20 s, with the same freezes for both builds. Cells are p99.

| Seed | Reads | `7f87533c` | Transactions | `7f87533c` | Nodes' µs a request | `7f87533c` | Reads over 10 ms that no hedge could help |
|---|---|---|---|---|---|---|---|
| 64899 | 11.1 | 29.4 | 41.0 | 40.2 | 555 | 501 | 78% |
| 12980 | 8.8 | 28.7 | 38.9 | 37.6 | 442 | 401 | 84% |
| 57013 | 8.3 | 28.2 | 37.9 | 38.1 | 472 | 384 | 81% |

The last column compares each slow read with the times of the freezes: its holder and a follower were both frozen, so no majority ran. In a model with nothing but those freezes, the reads' p99 is 8.0.
Hardly any freeze outlasts a permit, so a transaction waits for the whole of each. The model gives 31 for one with a single range and no hot key. **The target of 37 is missed,** by both builds.

| Tried, on six nodes and four shared cores, with two seeds | Reads | Transactions |
|---|---|---|
| Nothing. The model gives 10.5 and 33 here | 11.8; 12.4 | 38.7; 38.4 |
| No permits | 11.9; 12.7 | 38.4; 38.1 |
| A holder passes a write for 4 ms in place of 25 (H4) | 11.5; 12.7 | 37.6; 40.7 |

Neither was kept. In the model, taking all leases from the node that freezes most gains 0.9 and 1.7 ms. Four looks a second cannot tell that node from the others in time, so it was not built.

### CPU when calm

Three clusters of six nodes ran side by side on the same four cores, so that they shared their noise, each with 1,500 requests/s. Figures are the nodes' µs a request.

| `7f87533c` | `ff34fddd` | The same without permits |
|---|---|---|
| 508; 445 | 501; 444 | 493; 449 |

### Starved

Two such clusters ran side by side, with 1,200 requests/s each. The host took up to 0.16 of a core. Cells are p50 / p99 / p99.9.

| Phase | Build | Reads | Transactions | Nodes' µs a request |
|---|---|---|---|---|
| `noisy` | `24c5c581` | 1.0/108/221; 0.9/110/226 | 3.1/172/272; 2.6/199/315 | 636; 644 |
| | `7f87533c` | 1.0/213/274; 0.9/236/281 | 3.1/259/338; 2.6/268/352 | 608; 581 |
| `calm`, beside busy loops | `24c5c581` | 1.0/6.4/11.5; 1.1/6.7/10.9; 0.9/5.7/9.0 | 2.9/10.9/21; 3.1/14.8/21; 2.4/10.9/20 | 600; 587; 532 |
| | `7f87533c` | 1.0/7.0/11.9; 1.1/6.9/10.8; 1.0/6.7/11.8 | 2.8/13.0/19; 3.1/13.4/24; 2.7/12.6/15 | 527; 562; 521 |

The medians are level. Beside busy loops, the transactions' p99.9 was worse in two pairs of three, and the nodes took 2 to 14% more CPU.

## The main job

[Later runs](../decisions/cut-and-return.md#the-main-job) replace these.
The trunk is `18b89e68`. Cells are p99 / p99.9 / slowest. `7f87533c` reports its calm seconds and its faults only apart, so its cells have the faults'. No request failed.

| Build | Cores that the host took | Per core-second | Reads | Transactions | Calm p99 |
|---|---|---|---|---|---|
| `7f87533c` | 4.4 | 37,697 | 1,868 / 3,179 / 4,129 | 2,130 / 3,097 / 4,014 | 18.6; 77 |
| Trunk, whole run | 0.5 | 39,988 | 161 / 1,147 / 1,983 | 475 / 1,319 / 2,245 | 10.1; 42 |
| `7f87533c` | 0.0 | 40,266 | 1,524 / 2,376 / 3,850 | 1,925 / 2,523 / 3,736 | 9.1; 36 |
| Trunk, whole run | 0.7 | 41,125 | 16 / 123 / 467 | 127 / 391 / 1,114 | 10.2; 41 |
| `7f87533c` | 1.0 | 41,621 | 1,638 / 2,687 / 3,654 | 1,884 / 2,327 / 3,408 | 10.5; 40 |
| Trunk, whole run | 3.8 | 39,729 | 78 / 647 / 1,483 | 228 / 770 / 2,310 | 188; 264 |

The reads' p99 in the worst second of the kill was 27, 20 and 29. It was 328, 53 and 74 at the cut, and 1,311, 213 and 131 at its end. The third run's worst seconds came just before the cut, while the host took four to six cores.
One earlier run with permits and no hedges, on a quiet host, [kept the limits](../decisions/leaving-a-silent-node.md). So hedges may deepen the stall at a cut's end. That was not tested.

A set just before, of `94f0f4b7` with the fix of bug 2640, **gives no figure,** since the host took so much.

| Build | Cores that the host took | What happened |
|---|---|---|
| `7f87533c` | 15 | Fell behind for good, answered 5,900 requests/s, and was stopped |
| Trunk | 8.1 | Fell behind for good. It answered 210,000 a second, and 2.1 M were left at the end |
| `7f87533c` | 1.1, and up to 13 in the first 10 s | Caught up. 41,985 per core-second. In the faults, p99 was 1,851 and 2,032 |
| Trunk | 7.9 | Fell behind for good. It answered 201,000 a second, and 2.5 M were left |
| `7f87533c` | 11 | Fell behind for good, answered 10,900 a second, and was stopped |
| Trunk | 1.4, and up to 15 in 10 s | Caught up. 40,735 per core-second. p99 was 2,687 and 2,802, and in the faults 21 and 167 |

## Why calls still wait for seconds

A small main job, with 8,000 requests/s and 300 lease moves a second on three shared cores, noted each hop of the calls that took over 700 ms. In its one run, those of the traffic came at two moments.

- **At the cut,** the holder handed off leases that no peer heard of. That was [bug 2640](../bugs/2640-handoff-that-no-peer-heard-of.md). The runs above have its fix, and still a call of 1.1 s there, which is not traced.
- **At its end,** moves to the node that had just returned took 0.7 to 1.1 s. Meanwhile some ranges had no holder: the old one and the returned node each kept a call for 250 ms and then named none, and no hedge ended the reads.
  The likely cause is a handoff to an heir whose store is still catching up, which is given `handoffTime`, a second. A holder could refuse such an heir, or take the lease back sooner. Neither was tried.

## Slow and dead machines

One cluster ran `calm` and `kill+pause`, and a new one each other phase. Busy loops spun for 1 to 5 ms at a time. The host took under 0.2 of a core. Cells are p99 / p99.9 / slowest.

| Phase | Build | Reads | Transactions | Nodes' µs a request |
|---|---|---|---|---|
| `calm` | Trunk | 2.0/7.7/17; 1.8/2.8/7; 1.9/5.2/14 | 5.8/11/20; 5.3/7/9; 5.4/12/18 | 560; 540; 512 |
| | `7f87533c` | 1.9/4.7/14; 1.8/4.1/10; 1.8/3.9/9 | 5.5/9/13; 5.1/7/14; 5.0/8/14 | 459; 431; 425 |
| `kill+pause` | Trunk | 2.0/4.2/14; 1.9/6.0/13; 2.0/6.2/16 | 7.8/20/91; 7.3/29/114; 7.6/28/115 | 556; 533; 514 |
| | `7f87533c` | 309/1597/1851; 545/1720/1901; 277/1663/1884 | 729/1597/1810; 1045/1786/1901; 922/1737/1868 | 527; 479; 471 |
| `one` | Trunk | 3.3/14.7/26; 2.0/4.3/13; 2.0/7.4/41 | 12.9/90/274; 8.7/55/88; 8.7/49/65 | 516; 510; 505 |
| | `7f87533c` | 4.7/155/262; 2.3/161/279; 68/243/297 | 63/181/255; 33/193/279; 132/266/293 | 473; 426; 428 |
| Short freezes | Trunk | 10.9/27/38; 8.5/24/35; 11.1/26/38 | 41/66/90; 39/66/83; 40/74/118 | 569; 541; 524 |
| | `7f87533c` | 29/38/64; 30/39/68; 29/38/73 | 37/56/74; 38/49/57; 37/62/80 | 462; 426; 419 |
| `noisy` | Trunk | 68/199/524; 69/193/326; 73/195/309 | 176/395/872; 182/346/426; 170/262/473 | 599; 549; 529 |
| | `7f87533c` | 206/274/303; 215/277/356; 200/277/369 | 243/346/465; 249/377/506; 228/362/444 | 512; 474; 449 |
| Busy loops | Trunk | 5.0/6.7/11; 5.0/6.8/13; 5.0/6.8/29 | 12.0/17/21; 12.1/17/20; 12.0/15/19 | 499; 487; 474 |
| | `7f87533c` | 5.2/7.4/18; 4.9/6.6/10; 4.9/6.5/13 | 12.7/16/20; 10.8/15/24; 10.9/14/16 | 464; 400; 392 |

When calm, nodes take 25% more CPU. Permits alone [had cost 5%](../decisions/permits.md) on six nodes. The rest was [bug 2740](../bugs/2740-resolutions-taken-for-silence.md).

## Indexes

`bench index --rows 500000 --duration 2s` ran three times. A limit of 40 s that was set around it ended each run in its last check of the indexes, so **these figures do not count,** and the manual has none.

| | Without an index | With one |
|---|---|---|
| Lookup of 20 rows, median | | 1.7; 1.1; 1.1 |
| The nodes' µs for a put | 135; 112; 114 | 223; 202; 182 |
| Import among as many rows, s | 1.4; 1.3; 1.2 | 2.3; 1.7; 2.0 |
| Filling an index of a million rows, s | | 4.2; 3.5; 3.3 |

## What the manual had before

### Machine size

The rows take 1.65 GB before compression, three times the nodes' caches and write buffers together. The caches are not the default ones.
Sixteen client programs send the load. The two versions took turns on one machine. Protocol 5's programs bound their calls in flight [by `DB.Go` alone](../../internal/programs/workload/README.md).

```sh
taskset -c 12-31 ./waybill workload ledger --nodes 3 --node-cpus 0-11 --shipments 1500000 --ranges 1500 \
    --node-cache 48MiB --rate 230000 --processes 16 --duration 60s --skip restores
```

| At 230,000 requests/s | Protocol 5 | Protocol 4 |
|---|---|---|
| Row operations per core-second | **44,173** (42,890–44,841) | 40,271 (40,121–40,624) |
| Runs within the limits | 3 of 3 | 3 of 3 |
| Cores: nodes, clients | 6.9, 10.5 | 7.6, 10.4 |
| Read p99 outside the faults, ms | 8.5 (8.5–8.9) | 7.0 (6.9–7.5) |
| Transaction p99 outside the faults, ms | 33 (32–37) | 34 (34–40) |
| Seconds around the faults; the reads' p99 in them, s | 20; 1.8 (1.5–2.0) | 25; 2.0 (1.6–2.1) |
| Longest wait, s | 3.5 (3.1–3.5) | 4.1 (3.2–4.4) |
| Read p99 in the new handles' first second, ms | 47 (32–54) | 25 (20–36) |
| Lease moves a second, of 500 asked for, faults included | 495 (494–496) | 483 (482–484) |
| Seconds of traffic, until the imports, backups and faults were done | 62 | 72 |

No request failed, and the blob server used under 0.05 of a core.

**The gain at the same rate is 10%, and reads are slower than they were.** Neither version was tried at a higher rate on this machine.
On another, an earlier build was within the limits at 260,000 in one run of three. One of those runs also made the seven restores, of 11 to 12 M rows in 2.6 to 3.3 s each, and all were exact.

On a machine whose host took up to a core, protocol 7 did **38,097** (37,488–39,136), in turn with 38,635 (37,885–40,230) for protocol 6. With no second left out, its p99 was 1,090 ms for reads and 1,614 for transactions.
In the calm seconds it was 12.5 and 54, and 13.5 and 63 for protocol 6. The journal has [every run](protocol-7.md).

### Other conditions

Single runs of the same command, with that earlier build and machine, where it gave 42,904 (42,269–44,563). All were within the limits, and no request failed.

| | Requests/s | Row operations per core-second | Read p99, ms | Transaction p99, ms |
|---|---|---|---|---|
| TLS, by `--certs-dir` | 230,000 | 42,359 | 8.8 | 36 |
| `history` set to 10 s as the loading begins | 230,000 | 41,471 | 8.9 | 36 |
| Half of the rate | 115,000 | 32,878 | 7.2 | 27 |
| `--handles 200`, with 200 requests/s each | 40,000 | 11,481 | 3.9 | 16 |

With the short `history`, compactions dropped old versions on every node. A minute may be too short to show what collection costs in the long run.

### Slow and dead machines

```sh
bench slow --cache 64MiB --handles 48 --duration 30s calm kill+pause one noisy+freeze=2ms-40ms
```

Twelve nodes in three zones serve 6,000 requests/s of the ledger mix, while 48 leases move a second. Figures are in milliseconds, and no second is left out.
These runs had [hedged reads](../../docs/reference/go.md#slow-nodes), but no `quick_failover`.

| While | Measure | Target | Protocol 7, with hedged reads | Protocol 6 |
|---|---|---|---|---|
| One node is killed, and another paused for 8 s | Reads' p99.9 | 5 | **3.5** (3.3–4.1) | 1,630 (1,548–1,770) |
| | The slowest read | 100 | 9 (8–10) | 1,909 (1,827–1,958) |
| | Transactions' p99.9 | 100 | 1,720 (1,622–1,753) | 1,712 (1,630–1,769) |
| One node is frozen for a third of its time | Reads' p99.9 | 10 | **4.3** (4.2–4.8) | 258 (223–266) |
| | Transactions' p99.9 | 100 | 255 (250–264) | 264 (233–291) |
| So it is, and all others for 8%, in freezes of 2 to 40 ms | Reads' p99 | 10 | 9.2 (7.4–106) | 28.8 (28.4–28.9) |
| | Transactions' p99 | 37 | 38 (38–324) | 37 (37–38) |
| Nothing happens | Reads' p99 | | 1.9 (1.8–2.0) | 2.1 (1.8–175) |

The machine's host took nine cores during the runs that gave 106, 324 and 175. At [machine size](../../docs/reference/performance.md#machine-size), one run with `quick_failover` and no hedges had a p99 of 9.9 ms for reads and 42.5 for transactions, with no second left out.
