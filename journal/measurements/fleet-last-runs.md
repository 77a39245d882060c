# The fleet's last runs

[The runs before these](where-the-time-goes.md#the-third-table) carried half of the target's rate on cold data, with a p99 of 13 s. Each question below was written before its machines were started.
The machines are [shared and virtual](fleet-earlier-runs.md#machines). Latencies are in milliseconds, and `bench/fleet` has the reports.

## The probes' waits

Those runs left open why writes to random ranges waited 5 to 7 s at a pause or a kill, and over 30 s at a zone's cut. Their report shows that the late probes of one fault ended together, so they had waited for the same thing.
We laid a trace over the build: each hop of a slow probe, and the messages of any range that a request had wanted for 1.5 s.

Six local processes with 6,000 ranges shared three cores with their clients. One was stopped for three quarters to four fifths of the time, 40 or 60 ms at once. These are single runs, which differed widely.

| Requests/s | The slowest probe, s: with no other fault | Another node paused | Killed | A zone paused |
|---|---|---|---|---|
| 25,000, which swamped the cores | 9.8 | Over 30 | Over 30 | Over 30 |
| 3,000 | 1.0 | 0.6 | 12.8 | 8.1 |
| 3,000 | 2.4 | 0.4 | 0.6 | 2.3 |
| 6,000 | 14 | 16 | Over 30 | Over 30 |
| 6,000 | 12.7 | 8.3 | 0.9 | Not run |

| Cause | Seen | Now |
|---|---|---|
| A slow node sheds its leases, and its heirs wait for its votes | Locally | [Bug 3100](../bugs/3100-heir-waited-for-a-slow-holder.md), fixed |
| A disk that stalls freezes its whole node | On 12 servers | [Bug 3101](../bugs/3101-a-stalled-disk-froze-its-node.md), fixed |
| With one replica away, a range needs the other two, and one of those is robbed or has a stalled disk. Its loops were up to 14 s behind | Both | Inherent in three replicas. A quarter of those servers were slow at any time |
| A sound node whose commits wait for such a follower cuts its credit for all commits, down to 1/64. Probes then stayed unsent for 4 to 9 s | On 12 servers | [Bug 3000](../bugs/3000-slow-followers-stopped-all-commits.md), fixed |

## 120 nodes against six

**At one rate for each node, does a request cost 120 nodes at most 1.3 times the CPU that it costs six?** On one machine 120 nodes have a sixth of a core each, and [are full before their packets begin to fill](../../test/scale/README.md#what-a-request-costs).
It takes 120 servers of 2 cores, the fewest that carry 14,400 requests/s beside their tunnels, and 12 client machines of 8 cores for the 1.73 M that this makes.

**Yes up to 5,000 requests/s a node, and no at 10,000, which 120 such machines did not carry.** So 14,400 was not tried. The build was the trunk at "Let an heir be elected without a holder whose vote is late".
Each node had 100,000 shipments in memory, 500 leases and about four lease moves a second. The runs were quiet, of 20 s for 120 nodes and 12 s for six, which were six of the same machines. No answer was wrong.

| Nodes, handles | Requests/s a node | Node CPU a request, µs | Reads: p50, p99 | Transactions: p50, p99 | Time that the hosts took, % |
|---|---|---|---|---|---|
| 120, 24 | 2,500 | 224 | 20, 163 | 59, 518 | 18 |
| | 5,000 | 134 | 39, 418 | 126, 3,817 | 21 |
| | 5,000 | 132 | 37, 705 | 115, 4,047 | 19 |
| | 10,000; 7% were never sent | 94 | 136, over a minute | 668, over a minute | 20 |
| 6, 24 | 2,500 | 190 | 4.8, 34 | 21, 127 | 20 |
| | 5,000 | 108 | 6.7, 55 | 31, 230 | 17 |
| | 5,000 | 107 | 6.0, 42 | 29, 140 | 17 |
| | 10,000 | 66 | 12, 174 | 71, 4,784 | 18 |
| 6, 1 | 2,500 | 185 | 3.4, 23 | 12, 105 | 14 |
| | 5,000 | 102 | 3.8, 25 | 14, 74 | 11 |
| | 10,000 | 58 | 3.5, 20 | 17, 63 | 14 |

The ratios are 1.18, 1.24 and 1.42 with the same 24 handles, and 1.21, 1.30 and 1.62 against one handle. At such low rates most of a node's CPU goes to its rounds, whatever the size, which flatters the ratio.
The 120 machines were only 11 to 13% idle at 5,000, with a third of their time in the nodes. The bare echo had a median of 27 and a p99 of 125 at that rate, and 42 and 259 at twice it. So their latencies are mostly the tunnels'.

## A rehearsal on 12 servers

**With [a credit of their own for reads](../bugs/2781-slow-commits-hold-reads-back.md), does a server carry its share of the full rate on cold data? What do the slowest probes wait for in the five faults, and does the purge end?**
One machine has neither robbed hosts nor these disks. A range stays within a cell of about twelve nodes, so 12 servers with two fifths of the rate, the rows and the ranges have each node's full load, and a quorum's. Seven client machines go with them.

**No.** At 692,000 requests/s beside a full backup, the transactions fell behind from the start and never caught up. We stopped the run after 350 s, before its purge. The build was the trunk at "Let a client of the ledger have several purges under way", with the trace.
A node had 11 GiB of data, and 3.9 GiB of memory. Hosts took 11% of the servers' time. The echo's p99 was 148 and 167.

- Two of the twelve disks stalled for 1 to 3 s again and again, and a third server lost a quarter of its time. They were in three zones, so some ranges had no sound replica.
- Two of the seven client machines lost 34 and 48% of their time, and could not send their share.
- Of client 0's requests, 0.6% failed: some as `overloaded` at a saturated disk, and the rest were still queued at the end. Its reads had a median of 315 and a p99 of 55 s.
- The slowest probe took 9.5 s at the pause, 7.5 at the power cut, 15 at the slow link, 21 at the capped disk and 12 at the zone's cut. In the 10 s before the last three it took 21, 7 and 17. One probe in nine failed. Nearly all those that were traced had waited in their handle, and were never sent.

All nodes were then restarted with the fix of bug 3101, and sent traffic and lease moves alone, for 25 s at each rate. No request failed, and all 632 M rows were right afterwards.
Through stalls of up to 1.4 s, no thread was found asleep in a brief read for over 0.1 s. That was at lower rates than the run which showed the bug.

| Requests/s | Reads: p50, p99 | Transactions: p50, p99 | Time that the hosts took, % | Nodes with stalling disks |
|---|---|---|---|---|
| 173,000 | 9.3, 1,360 | 39, 2,851 | 19 | One took 1,574 leases, and gave them up |
| 260,000 | 7.7, 85 | 34, 363 | 14 | Held under 300 |
| 346,000 | 9.5, 315 | 40, 1,147 | 15 | One took 1,733, and gave them up |
| 520,000 | 11, 449 | 45, 774 | 10 | Held up to 456 |

So the tail follows the bad disks more than the rate. A node's probation starts at 5 s and doubles, so it takes five or six relapses to keep such a node out for minutes. A steeper rise was not tried.
A node's own code is also paged out when memory is this short, and a thread slept for 0.3 s in reading it back. Nothing was done about that.

## The last run

**On the final code, what rate do 30 servers hold for 20 minutes on data three times their memory, with everything running and through five faults? At what rate do they come nearest to the limits, and does every kind of moment restore exactly?**
That takes the main job's 30 servers of 8 cores. The load generator gets 24 machines, of which the four that lose most to their hosts are given back at once. The servers are taken as they come.

**Does a chain of 170 links whose increments outweigh its full backup restore exactly, past an import that was aborted in 10,000 ranges?** It needs 60,000 ranges, and 25 minutes of heavy writes between the links.
On the main run's cold data a link takes 15 to 30 s, so this has 12 servers and four client machines of its own, at the same time.

These hosts were better than the earlier ones. The echo had a median of 4.8, and a p99 of 17 at half the rate and 16 at the full one, which makes the limits 24 and 122.
A server had 3.9 GiB of memory, `--cache 640MiB` and `GOMEMLIMIT=2800MiB`. `backup_rate` and `import_rate` were four times their defaults. Each of 20 client machines ran one process, whose build had the probes' trace.

### Rates alone

Traffic and lease moves on 220 M shipments, or 11 GiB a node, for 20 s at each rate. The build was from about ten minutes before `85070b91`, and differs from it only in backups. No request failed.
We interrupted the run to keep its record, so these figures are from its log, and its rows were never compared.

| Requests/s | Node cores | p99 of reads; of transactions | Time that the hosts took, % |
|---|---|---|---|
| 220,000 | 32 | **21; 54** | 9 |
| 430,000 | 43 | 112; 211 | 11 |
| 865,000 | 55 | 57; 144 | 10 |
| 1,300,000 | 68 | 90; 247 | 9 |
| 1,730,000 | 78 | 123; 326 | 8 |

Only the lowest rate kept the limits.

### The full rate

`85070b91`, on the same rows, with everything running. **The rate held for 335 s, and a power cut then ended that for good:** [bug 3102](../bugs/3102-a-swamped-node-stays-swamped.md). We stopped the run after 649 s. Hosts took 6% of the servers' time.
No answer was wrong. The clients could not settle their record in time, so the rows were not compared. Latencies are those of the median client in each 10 s, since a run that is stopped has no merged report.

| Seconds | Beside the traffic | Answered a second | p99 of reads | p99 of transactions | The slowest probe, s |
|---|---|---|---|---|---|
| 0 to 230 | The full backup | 1.70 to 1.75 M | 73 to 1,441 | 720 to 12,600 | 1.9 |
| 230 to 340 | A node paused for 8 s at 235. The backup ended at 264, and the import began | 1.69 to 1.73 M | 63 to 1,376 | 2,100 to 16,800 | 2.1, before the cut |
| 340 to 460 | A node's power cut at 335, for 10 s | 0.85 to 1.76 M | 3 to 55 s | 14 s to over a minute | Over 30 |
| 460 to 620 | A slow link at 455, and a capped disk at 555 | 0.19 to 1.29 M | Mostly over a minute | Over a minute | Over 30 |

Two client machines lost 39 and 30% of their time in the first 390 s, and the first fell 45 s behind. Their late transactions hold hot keys' locks, which may be why the others' transactions took seconds before any fault. That was not traced.
Choosing client machines by 12 s of spinning did not work: those two had lost nothing then.

### Half the rate

`85070b91` on a new load of 200 M shipments, since time was short: 10.1 GiB a node, and 12.6 at the end, or 2.6 to 3.2 times its memory. There was time for one run only, so we chose the rate of [the third table](where-the-time-goes.md#the-third-table), and tried none between that and the full one.
**865,000 requests/s held for 20 minutes with everything running. None of 1,038 M requests failed, and all 1,584 M rows were right.** Transactions kept their limit, and reads missed theirs by a quarter.

| | This run | The third table's |
|---|---|---|
| Time that the hosts took, %; the echo's p99 | 6; 17 | 17; 83 |
| Nodes that were slow, on average | 2.3 | 7 |
| Reads: p50, p99, p99.9, slowest | 6.5, **30**, 107, 1,745 | 15, 13,100, 36,700, over a minute |
| Transactions: the same | 25, **112**, 408, 3,391 | 65, 14,700, 38,500, over a minute |
| The median second's p99 of reads; of transactions | 27; 82 | 3,100; 3,400 |
| Node cores; row operations a core-second | 61; 18,800 | 78; 14,700 |
| Client processes | 20 | 32 |

The hosts differ too much for this to say what the code gained. A thin echo on 19 client machines had a p99 of 17 in its median 20 s. Of the 1,200 seconds, 476 were within both limits. No client was short of CPU for over 19 s.

| Phase | From second | Took, s | Code | Kernel and tunnel | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Split | | 7.0 | 8 | 17 | 1 | 4 | 69 |
| Load | | 136 | 10 | 22 | 1 | 5 | 62 |
| Traffic | 0 | 1,200 | 16 | 29 | 1 | 6 | 47 |
| Full backup, 96 GB | 0 | 126 | 19 | 30 | 2 | 6 | 43 |
| Import until held, 145 M rows | 125 | 59 | 20 | 32 | 2 | 6 | 40 |
| Its abort | 193 | 5.3 | 19 | 30 | 2 | 5 | 45 |
| Purge, 34 M rows, four transactions at a time from each client | 600 | 56 | 18 | 29 | 2 | 6 | 46 |
| Import that commits | 660 | 78 | 22 | 32 | 2 | 5 | 40 |

The seven incrementals had 0.2 to 11.5 GB, and took 4 to 20 s.

| Fault | At second | The slowest probe, s: in the 10 s before; until 10 s after its end | The worst second's p99 of reads; of transactions |
|---|---|---|---|
| A node paused for 8 s. **It was slow and held no leases,** so this tried no failover | 120 | 0.27; 0.26 | 115; 295 |
| A node's power cut, for 10 s. Its store lay outside the volume that forgets unsynced writes | 220 | 0.06; 0.34 | 53; 262 |
| 100 ms on a node's link, for 15 s | 330 | 0.20; 0.96 | 459; 1,442 |
| A disk capped at 500 operations a second, for 15 s | 420 | 0.04; 0.29 | 29; 393 |
| A zone cut off for 15 s | 520 | 0.14; 1.42 | 295; 1,311 |

No job ran during the last four. For the link and the zone, the worst seconds came as the fault ended, which was not traced. The only pause of a node with leases was the one at the full rate, where the slowest probe took 2.0 s.

A new cluster then restored the sixth of the ranges that had the imports. **Every row of all seven moments was right.** Hosts took 3 to 6% during the first six. There was no time to restore all ranges.

| Moment | Rows, M | Restored in, s |
|---|---|---|
| Inside the aborted import | 220.3 | 10.7 |
| Just after the abort | 220.4 | 11.5 |
| Just before the other import's commit | 220.0 | 13.0 |
| At that commit | 365.5 | 16.5 |
| Two at random | 221.9; 368.0 | 10.3; 19.5 |
| The end | 370.8 | 15.9 |

### The chain

170 links on 12 servers with all their memory: 12 M shipments in 60,000 ranges, at 350,000 requests/s and 100 lease moves a second for 24 minutes. None of 504 M requests failed. Hosts took 7%. Reads had a p99 of 75, and transactions of 139.
The full backup had 5.8 GB, and the 169 increments 9.4 GB. They took 2.9 to 10.7 s each, with a median of 3.8. An import of 8.7 M rows was aborted in 10,000 ranges, another committed, and 16.8 M rows were purged.
The build that wrote the chain was that of [the rates alone](#rates-alone). `85070b91` restored it into a new cluster, the end first. **Every row of all seven moments was right.** Hosts took 3 to 6% meanwhile.

| Moment | Second of the run | Rows, M | Restored in, s |
|---|---|---|---|
| Random | 49 | 85.2 | 8.7 |
| Inside the aborted import | 93 | 86.3 | 8.9 |
| Just after the abort | 102 | 86.5 | 8.6 |
| Just before the other import's commit | 849 | 88.0 | 12.8 |
| At that commit | 849 | 96.7 | 13.9 |
| Random | 1,320 | 108.2 | 15.2 |
| The end | 1,441 | 111.2 | 17.6 |

So the whole chain took twice as long as little more than its full backup, for 2.6 times the bytes and 1.3 times the rows. The target is 1.2 times, on 20 GB and with slower storage than these blob servers.

## What is left

- [Bug 3102](../bugs/3102-a-swamped-node-stays-swamped.md) is what stood between these machines and 20 minutes at the full rate. The floor on credit that mended bug 3000 may have a part in it.
- At the full rate beside a backup, transactions took seconds before any fault. The load generator needs machines that are not robbed to tell whose doing that is.
- Nearly twice as much of a server's time goes to the kernel and the tunnel as to the node's own code.

The three clusters took 59, 47 and 409 core-hours. The product's code changed once more after `85070b91`, for a read that meets a restore's commit and for one escaped character. No run here has that.
