# Figures of the first release

That release's directory and replication were of another design, so these say little about today's product. [The commits](test-runs.md#commits) are listed with the long runs.

## Scale

These are single runs of [the scale test's](../../test/scale/README.md) first two commands, on one 32-core EPYC virtual machine. The 120 nodes had their stores in memory (`--dir` on tmpfs), so syncs cost nothing.
The 30 had theirs on disk.

| | Target | 30 nodes, 15,000 ranges | 120 nodes, 60,000 ranges |
|---|---|---|---|
| Ledger: 300,000 requests and 7 restores | No wrong answer | None; no request failed | None; no request failed |
| Its p99 of reads and transactions, the kill included | 10 and 50 ms | 4.8 and 41 ms | **Missed:** 16 and 83 ms, on 21 busy cores |
| Its slowest request | 3 s | 2.0 s | 2.0 s |
| Its lease moves a second | 500 | 500 | 500 |
| Lease moves alone | 2,000 | 2,210 | 2,210 |
| Decommissioning a live node | | 67 s | 60 s |
| Replicas and leases afterwards | Within 10% | 6% and 9% | 8% and 8% |
| Hot band | Spread in 30 s | 15 and 13 s | 15 and 14 s |
| Restart after a kill | Serving in 5 s | 1.7 s | 1.7 s |
| All ranges answer after the freeze, and after the crash | | 2 and 4 s | 3 and 7 s |

A lease move by itself is some dozens of packets and syncs, and took 6 to 7 ms of CPU over all nodes. Traffic shares most of those.

### Short of CPU

With five cores of an 8-core EPYC machine between them (`--steps split,level,storm --storm-cpus 3-7`), 120 nodes served all 60,000
ranges 27 s after the freeze, and 90 s after the crash. While it was starved, transactions across ranges on one hot key could wait for minutes.

## Imports

Three nodes, the blob server and the command shared an 8-core AMD EPYC virtual
machine. Rows were unsorted, with values that compress about 2:1. Times are in seconds: the median of three runs, and their range.

| Input | Rows × bytes of value | `import run --hold` | `import abort` |
|---|---|---|---|
| Local CSV | 1,000 × 256 | 0.04 (all runs) | 0.02 (all runs) |
| | 50,000 × 256 | 0.16 (0.15–0.17) | 0.04 (all runs) |
| | 1 M × 256 | 1.0 (1.0–1.1) | 0.29 (0.22–0.29) |
| | 5 M × 16 | 1.6 (1.6–1.7) | 0.41 (0.40–0.49) |
| | 3,000 × 100,000 | 1.2 (1.1–1.4) | 0.07 (0.06–0.08) |
| Local JSON Lines | 1 M × 256 | 1.6 (1.5–1.8) | 0.21 (0.20–0.31) |
| Local CSV, gzip | 1 M × 256 | 1.8 (1.8–2.0) | 0.31 (0.26–0.35) |
| One CSV blob | 1 M × 256 | 1.2 (1.0–1.3) | 0.33 (0.29–0.38) |
| 12 CSV blobs, gzip | 10 M × 128 | 5.4 (5.3–6.4) | 2.1 (1.9–2.3) |
| 2,000 CSV blobs | 1 M × 256 | 6.7 (5.9–6.8) | 0.27 (0.25–0.29) |

Node processes peaked at 2.5 GiB of memory over all these runs.

## TLS

These are medians and ranges of three runs each way, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. TLS covered
clients, nodes and the blob server, all on loopback.

| Run | TLS | Row operations per core-second | Read p99, ms | Transaction p99, ms |
|---|---|---|---|---|
| Quiet | Off | 40,400 (39,400–43,600) | 5.1 (4.7–5.2) | 17.5 (16.8–17.9) |
| | On | 42,800 (40,700–43,600) | 4.7 (4.5–5.1) | 16.5 (16.4–17.3) |
| With lease moves, imports, backups and faults | Off | 6,220 (6,050–6,260) | 4.5 (4.2–4.9) | 14.5 (14.5–15.7) |
| | On | 6,040 (5,890–6,070) | 4.8 (4.6–5.1) | 14.9 (14.7–15.2) |

```sh
ledger() { taskset -c 12-31 waybill workload ledger --nodes 3 --node-cpus 0-11 "$@"; }   # add --certs-dir ./certs
ledger --shipments 1000000 --mix simple --quiet --rate 200000 --duration 8s
ledger --shipments 200000 --ranges 1500 --node-cache 20MiB --rate 30000 --duration 18s
```
