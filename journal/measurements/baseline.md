# The baseline

The commit tagged `baseline`, `d91752a4bbd940dac8f555d11c0f3002bc696176`, is the first that runs the
whole main job. Nothing in it was tuned. Later figures are compared with it in
[docs/reference/performance.md](../../docs/reference/performance.md).

All runs were on 32-core AMD EPYC virtual machines that ran nothing else, with three nodes on cores
0–11 and the load on the others. No run had a wrong answer.

## Peer size

```sh
taskset -c 12-31 waybill workload ledger --nodes 3 --node-cpus 0-11 \
    --shipments 1000000 --mix simple --quiet --duration 10s --rate max    # and --rate 200000
```

The host was overcommitted during these six runs: the virtual cores waited for real ones between a
third of the time that they ran and all of it. So they say more about the measuring than about Waybill.
On a quiet host, with the mended generator, the same server held 120,000–150,000 requests/s within the
limits, at 20,500–22,100 row operations per core-second.

| Rate | Requests/s, by run | Row operations per core-second | Read p99 | Node cores busy |
|---|---|---|---|---|
| `max` | 2,840; 23,032; 9,304 | 1,301; 4,641; 3,060 | 6.1; 7.7; 9.3 ms | 2.5; 5.6; 3.5 |
| 200,000 | 124,182; 152,577; 142,619 | 9,492; 11,732; 10,990 | over 1% missed | all 12 |

A node's profile at 200,000 requests/s, as shares of its CPU time:

| Where | Share |
|---|---|
| Point reads in Pebble (`mvcc.Engine.Get`) | 28–29% |
| Checking a read against locks and intents (`Holder.admitted`) | 10–13% |
| Raft loops, applying included | 15–17% |
| Flushes and compactions | 7–9% |
| System calls | 7–11% |
| Allocation | 7–8% |

In all three overloaded runs, some requests were still unanswered 15 s after the traffic had stopped.

## Machine size, everything running

```sh
taskset -c 12-31 waybill workload ledger --nodes 3 --node-cpus 0-11 \
    --shipments 500000 --ranges 1500 --node-cache 48MiB --rate 30000 --duration 30s
```

The rows take about 550 MB before compression, 3.6 times the three caches together. The host was quiet.

| | Median | Range of 3 runs |
|---|---|---|
| Row operations per core-second | 4,252 | 4,133–4,399 |
| Node cores busy | 9.4 | 9.1–9.7 |
| Read p99, outside the faults | 1,237 ms | 1,090–1,516 |
| Transaction p99, outside the faults | 3,588 ms | 3,031–4,620 |
| Longest read during the faults | 3.6 s | 3.3–3.7 |
| Longest wait of any request | 13.9 s | 12.5–16.7 |
| Lease moves a second, of 500 asked for | 388 | 372–405 |
| Restore of the end: 3.9 M rows, 8 links | 3.4 s | 3.0–4.4 |
| All 21 restores | 3.2 s | 2.9–4.8 |

The rate is far outside the latency limits. Seconds without an event had a longest wait of 10–30 ms;
the long waits began with each import. In the first 7 s, which hold the full backup and an import,
reading blocks took 22–27% of a node's CPU (index blocks alone 9–11%), and compactions 21–25%.

## What was wrong with the measuring

| Fault | How it showed | Mend |
|---|---|---|
| `--rate max` took latency to rise with load, and stopped doubling at the first rate that was slow twice | One run failed at 4,000 requests/s, straight after loading, and settled on 2,875. The same cluster served over 120,000 | The search doubles until the store falls behind, and only then bisects |
| The load generator collected garbage about once a second | Mark phases of 130–190 ms in overload, with 80 MB of stacks to scan | Four times the heap headroom was not enough: the read p99 at 160,000 requests/s stayed at 77–90 ms, and I first blamed the nodes' collector. Without collections in the generator it was 3.5 ms; without them in the nodes it got no better. The headroom is now sixteen times the first |
| Answers that came after the schedule's end counted towards the rate | An overloaded 10 s run goes on sending for 1 s more, so the second row of the first table is up to a tenth too high | The comparison with peers leaves them out |

The proxies that let the workload cut a node off stay. They carry all traffic between nodes in runs that
are not quiet, and their delay counts against Waybill.
