# Gaps out of phase, and callers that wait

## The problem

- The main job did 45,600 row operations per core-second, against a target of 60,000. Its reads' p99 was about 9 ms in calm seconds, so a host that took a fifth of a core pushed it over 10.
- Sixteen callers that wait for their answers got 19,100 requests/s, and 30,100 from Tarantool. The target is 1.5 times that.

**By their switches, the changes below take about 5% from the main job's CPU and 8% from its reads' p99. 60,000 is still missed. Sixteen callers' rate has more than doubled.**

## How it was measured

A throwaway build drew its switches at random every 200 ms. Each process noted its CPU and latencies for the last 165 ms of each period, and a regression on the differences between neighbours gave each switch's effect.
So a figure is one run's, averaged over the other switches of that run, and **the sum of several is an estimate**. *Machine size* is an idle 32-core AMD EPYC virtual machine, at 230,000 requests/s with 500 lease moves a second.
*Small* is eight cores of a busy one, with a fifth of the rows, at 60,000 to 80,000.

Three runs at machine size were lost, since the host took 5 to 15 cores. They fell behind for good.

## The main job

The first run lasted 80 s with no other events, and resolves 0.7% of CPU and 1.5% of the reads' p99. A second figure in a cell is from 45 s of the same, with gaps always out of phase. One in brackets is from the whole job. Those two resolve 1.2% and 2.4%.

| Change at machine size, in % | Nodes' CPU | Reads' median | Reads' p99 | Transactions' p99 | Verdict |
|---|---|---|---|---|---|
| **Each busy router ends its gaps at a phase of its own** | −2.1 (+1.9) | −8.0 (−8.7) | −5.1 (−2.9) | +0.5 (−1.6) | Kept |
| **A second runner joins once the queue is long,** before any task has waited | +1.5 | −5.5 | −8.8 | −6.4 | Kept |
| **Gaps of 4 ms for 3** | −3.6, −4.9 | +14, +14 | +5.2, +5.1 | +4.1, +2.6 | Kept: the first two pay for it |
| **The heap is seldom sampled** | −0.9 | −0.3 | −1.5 | −1.4 | Kept. A small run had −0.8 too |
| Runners join after 2 ms for 1 | −2.6, −3.6 | +6.0, +11 | +10, +8.2 | +6.5, +8.4 | Dropped: twice the price of longer gaps |
| Requests go before replication that was woken after them | −1.4, −3.7 (−0.6) | −6.0, −6.8 (−5.4) | +3.8, +5.2 (+6.0) | +16, +16 (+18) | Dropped: the late reads wait for handoffs |
| Syncs 4 ms apart | −1.4, −0.6 | 0, 0 | 0, +4.8 | +2.0, +3.4 | Dropped: a small run's transactions lost 8% |
| Packets to peers 1 ms further apart | 0 | 0 | +1.2 | +6.2 | Dropped |
| Two more processors than the load needs | −0.8 (+0.1) | 0 (+1.2) | 0 (+2.1) | −2.1 (0) | Dropped |
| Further runners keep their goroutines | +0.8 | 0 | 0 | 0 | Dropped |
| TCP delays its acknowledgements | −0.1 | 0 | +0.6 | +0.5 | Dropped, though they have 1% of the samples |

Two kept changes differ from their switches. The runner's switch counted ten tasks, of 0.12 ms on average. The code multiplies the count by the recent average, so that many tiny tasks call nobody.
The heap's switch stopped the sampling, and the code keeps an eighth of it.

**What it costs.** Routers that are too light for a phase of their own get the longer gap and nothing for it. In two pairs of small clusters side by side, sixteen handles at 40,000 requests/s had a median read of 3.7 and 3.8 ms, for 3.0 and 3.1.
Their nodes took 4 and 5% less CPU. With 300 handles the CPU was the same in both pairs, and the median 1.8 ms for 1.7 in the one that was not overloaded.

### Why phases help now

[Gaps were made to end together](pacing.md#gaps-that-end-together) so that one waking served all routers. At machine size such a round is nearly 3 ms of work, which all arrives at once, and a node has a runner at work nearly all the time anyway.
[An earlier trial](headline-cost.md#what-was-tried) was on small nodes, whose rounds are short. So a router takes its own phase only while it expects eight calls for each node in a gap. Lighter ones still send together.

### What else was tried

| | Result | |
|---|---|---|
| Profile-guided compilation | Two small clusters ran side by side on the same cores, three times. The guided nodes took +1.3, 0 and +2.0% | Dropped, as [three times before](datapath-cost.md#what-was-tried). That build took seven CPU-minutes |
| Huge pages for the program's text, by `MADV_COLLAPSE` | −2.1 and +0.7% in small runs that resolve 1.5 | Dropped. The idle machine's kernel refused the call |
| After a gap, the batcher yields for 0.1 ms, so that calls which are just starting join it | Small: reads' median −10 and −5%, their p99 the same, the clients' CPU +4 and +11% | Dropped |
| The whole job at 350,000 requests/s, with that, delayed acknowledgements and fewer packets to peers | 48,730 per core-second. A usual second's p99s were 10 to 12 and 41 ms. The cut left a backlog that lasted to the end | No run above 230,000 has been shown to keep the limits with today's code |

[The small changes](rounds.md#not-built) keep their bounds of 1 to 3% each, and were not built.

### Where the microseconds go

[The table for machine size](features-cost.md#the-main-job) stands. A small quiet run at 60,000 requests/s took 33.7 µs a request:

| | µs | The largest parts, as shares of all |
|---|---|---|
| Replication; inserts | 6.0; 1.3 | Decoding messages and entries 2%, ticks 1% |
| Commits, locking reads and parts, with their reads of the tree | 4.7 | No step over 1.5% |
| Gets: the tree; the rest | 2.1; 2.1 | Reading the page cache 2%, filters and indexes 2.5%, the lease's cover 0.8% |
| Packets to clients; to peers; receiving | 2.3; 1.6; 0.9 | |
| Sleeping and waking | 3.6 | Go's scheduler 5.5% |
| The log's writes and syncs | 2.6 | `fdatasync` 5.6% |
| Decoding, admitting and answering | 2.1 | |
| Timelines | 1.3 | The seek in each run 2% |
| Flushes and compactions; the collector; the rest, with the switches | 1.1; 0.4; 1.5 | |

At machine size, the runs above took 24.3 and 22.2 µs with no events, and 29.5 with them. 60,000 allows 22.2 with them.

## Callers that wait

[They had fallen into step](../bugs/3040-waiting-callers-fell-into-step.md), and filled every batch. No count of the calls under way tells that from independent arrivals, whose batches also fill at the size of the last.

| How to tell | Verdict |
|---|---|
| Also judge holds that fill, by how often one size comes up | Not built: by our estimate, independent arrivals at 5,000 a second would often fail it |
| [The store's governor](beat.md) | Not built: it has all routers go without at the same time, and starts without |
| **Try the other way for 512 calls or 16 ms, and compare the rates.** Two trials in a row change the verdict | Kept. It takes 0.1 to 0.2 s. Steady independent arrivals keep their holds for over 95% of the time, and very uneven ones for over 75% |

On the idle machine, sixteen callers then made 44,000 requests/s, in a run with each of these on for half of the time. Tarantool made 32,200 just before. The run resolves 2%.

| In % | Rate | Nodes' cores | Client's cores | Verdict |
|---|---|---|---|---|
| **A caller sends its own call** | +15 | +15 | +31 | Kept, while callers wait and fewer than eight calls are at the node |
| The runner always polls | +6 | +13 | +5 | Dropped. It already does while packets have few requests |
| The reactor always hurries | +3 | +4 | +3 | Dropped |
| The node holds no late answer | +2 | +2 | +1 | Dropped |

In two pairs of small runs, the kept form took sixteen callers from 42,700 and 40,900 to 51,700 and 57,300. Sixty-four got 84,900 and 85,000 before, and 74,100 and 83,500 after. The host took twice as much from the run of 74,100.

## Wrong guesses

- We expected a higher rate to spread the fixed cores, and gain a tenth. At 350,000 a request took 27.3 µs, and the best runs at 230,000 take 27.8. The clients then use 15 of the other 20 cores, which probably slows the nodes' too.
- We expected reads that go before replication to shorten the reads' p99. They shorten the median and lengthen the p99.
- [An earlier trial](rounds.md#waits) found that callers gain nothing by sending their own calls. It could not resolve that, on a busy machine.
