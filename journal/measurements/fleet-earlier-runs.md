# Earlier runs on a fleet

This stood in the manual until [newer runs](fleet-last-runs.md) took its place. These are single runs of [the ledger workload](../../internal/programs/workload/README.md#several-client-machines), with three replicas in three zones. None found a wrong answer.
[Data](#data) and [headroom](#headroom) are of an earlier version. `bench/fleet` has the reports.

| | Target | Measured | Met |
|---|---|---|---|
| [Traffic](#the-main-job) | 2.3 M row operations/s for 20 minutes with everything running, on at most 240 cores, and no failed request | In all three runs, through four faults. The last used 44 of 168 cores | Yes |
| | A p99 of 10 ms for reads and 50 for transactions, or 39 and 197 by these machines' echo | 1,917 and 2,064 in the last run, faults included. At best 442 and 795 | No |
| | That rate on data three times the memory | [For nine minutes on 30 servers](where-the-time-goes.md#data-three-times-the-memory), but with a p99 of 49 s, and 0.75% failed | No |
| [Faults](#faults) | No range away for over 3 s | 2.4 s in the last run | In the last two |
| | p99 back within 10 s | After 3 to 8 s, to a level that is itself over the limits | In the last only |
| Growth | At 120 nodes, 70% of the rate per core at six | [22%, with an earlier version](fleet-traffic.md#packets) | No |
| [Data](#data) | 2 TB, an aborted import of 500 M rows, 170 links, exact restores | All of it, counting replicas, though the increments were only a thousandth of the full backup | Yes |
| | A restore takes in 30 MB of one copy per core-second | 26 to 27 | No |
| [Headroom](#headroom) | 1,000 nodes and 500,000 ranges | 1,006 and 503,000, on 16 machines. No request failed, but latency was far over the limits | Yes |

## Machines

| | Cores, memory | Runs |
|---|---|---|
| Server | 8, 32 GiB | A node with default flags |
| Client | 8, 32 GiB | Two workload processes of one handle each, and `waybill blob serve` |
| Data machine | 2, 4.3 GiB in use | A node with default flags, a workload process and `waybill blob serve` |
| Shared machine | 8, 32 GiB | 56 to 68 nodes, each with `--cache 8MiB` and `GOMAXPROCS=3`. Their clients had 4 cores |

They are nested virtual machines on AMD EPYC hosts that others share, with 24 GB of free disk and syncs of under a millisecond.
They differ in speed by up to a factor of two. Their network is a tunnel in user space, which takes each busy machine another core. "Node cores" counts only the nodes' processes.

## The main job

```sh
# On each server, with its own name and zone; then `waybill init` once.
waybill start --store /data --listen 0.0.0.0:7400 --advertise $NAME:7400 --zone $ZONE --join n1:7400,n2:7400,n3:7400 --insecure
# As client I of 24. $URL names every client machine's blob server.
alias run='waybill workload --endpoints n1:7400 --client $I/24 --meet c0:7500 --insecure --record ledger-$I.record --json --timeout 3h'
run ledger --shipments 20000000 --ranges 60000 --load-by-import --rate 1730000 --handles 1 --probes 200 \
    --duration 20m --backup-url "$URL" --skip restores
# Delete every store, start a new cluster, and for M from 1 to 7:
run restore --moment $M
# A bare TCP echo, from `go build ./test/echo`: on each server, and then as each client.
./echo -listen 0.0.0.0:7600
./echo -servers n1:7600,n2:7600,... -client $I -clients 24 -meet c0:7501 -insecure -every 4ms -rates 1730000
```

Each run had 500 lease moves a second, eight backups of about 45 GB in all, an aborted and a committed import of 14.5 M rows each, and a purge of over 80 M. The rows fit in memory.
The first two are of earlier versions: [the journal](fleet-main-job.md) has their bugs. Latencies are in milliseconds.

| | First run | Second | Last |
|---|---|---|---|
| Servers, and client machines | 15, 10 | 21, 12 | 21, 12 |
| Seconds at 2,301,000 row operations/s | 1,290 | 1,200 | 1,200 |
| Cores of nodes, and of clients | 46, 39 | 43, 41 | 44, 41 |
| Reads: p50, p99 | 9.3, **6,357** | 8.9, **442** | 9.7, **1,917** |
| Transactions: p50, p99 | 43, **6,947** | 34, **795** | 36, **2,064** |
| The median second's p99 of reads, and of transactions | 197, 426 | 66, 393 | 90, 360 |
| The echo's p99 at the same rate, before and after | 18 to 226 | 33 to 266 | 30 to 422 |
| At 4,000 a second, beside the job | 15 to 23 | 32 to 84 | 26 to 39 |
| CPU time that the hosts took: from all servers, and from the worst in the median second | 3%, 12% | 8%, 38% | 8%, 33% |
| Exact restores, of up to 221 M rows | 2, in 13 and 17 s | 7, in 11 to 22 s | 7, in 12 to 18 s |

![Latency by second through the three runs](fleet-traffic.svg)

**The rate holds, and the latency limits do not.** Where 1.5 times the echo's p99 is over 10 ms, that is the limit for reads, and five times it the one for transactions.
By its best echo, the last run's are 39 and 197, and even its median second missed them. Whether dedicated machines would meet 10 and 50 is not known. What set its tail:

- **Clients short of CPU.** Two of the twelve machines fell seconds behind, for over three minutes in all, while their hosts took 17 and 26% of their time. The median client's reads had a p99 of 49.
- **The slowest node.** Each serves 5% of the requests, so one is enough to set p99. A [slow node](../../internal/placement/README.md#slow-nodes) gives its leases away, but one that had lost half its CPU took 28 s to do so, and requests waited for up to 26 s.
- **The hottest keys.** Three take 1.4% of the transactions, and their locks visit the clients in turn. By that arithmetic they decide the transactions' p99 in calm seconds.
  The workload also moves their leases six times a second, which is [dear once commits are slow](../../docs/reference/known-issues.md).

## Where the time goes

```sh
go build ./test/timesheet
./timesheet > $NAME.samples &                 # on each server, before the run
./timesheet -report ledger.json *.samples     # for each phase, the shares of work, disk, stolen time and waiting
grep 'nodes finished their tasks' node*.log   # for each long step of a job, when half, 90% and the last were done
```

[The journal](where-the-time-goes.md) has that table for 30 servers, beside the machines' limits.

## Faults

All came at the full rate. A *probe* is a write to a random range, apart from the traffic, so its wait is how long that range was away.
Each cell has the slowest probe, and the time from the fault's start until p99 was back, in seconds. It is back once that of transactions is under 0.8 s, about twice its median.

| Fault | First run | Second | Last |
|---|---|---|---|
| A node paused for 8 s | 2.1; 5 | 2.0; 4 | 2.1; 3 |
| A node's power cut, and a restart after 10 to 12 s | 2.0; 2 | 2.2; **18** | 2.1; 3 |
| 100 ms on a node's link for 20 s | 0.7; **39** | 0.8; 10 | 0.5; 8 |
| A zone cut off for 15 s | **3.4**; **76** | 2.9; 8, and 6 more once it healed | 2.4; 6 |

Ten servers did not carry the rate while a zone was away, and fourteen did. The slow link took p99 to 6 s, until that node had given its leases away.

In a run of 70 s, **all 15 servers lost power at once,** and with it what they had not synced. No acknowledged commit was lost among the 154 M rows, and no probe waited for over 9.4 s.
The clients had not caught up when that run ended, so 7% of its requests were never sent.

## Data

```sh
# On each of 136 machines, beside its node. $URL names all 136 blob servers.
waybill blob serve --dir /blobs --listen 0.0.0.0:7490 --insecure &
alias run='waybill workload --endpoints n1:7400 --client $I/136 --meet n1:7500 --insecure --record ledger.record --json --timeout 3h'
run ledger --shipments 1250000000 --ranges 60000 --load-by-import --rate 20000 --lease-moves 100 --handles 1 \
    --duration 170s --backup-url "$URL" --backups 168 --skip purge,commit,restores
# Then twice: delete every store, start a new cluster, and run one of these.
run restore --moment 1
run restore
```

The nodes held **2.02 TB counting replicas**, or 674 GB in one copy. Each machine had 2 cores, and 4.3 GiB for its node, blob server, client and page cache:
a file in memory kept the rest of its 8 GiB out of use. So the data was 3.2 times all their memory. Every setting was the default, `--cache` too.
No node was restarted and no client paused. It is a single run.

| Step | Size | Time | Node cores, of 272 |
|---|---|---|---|
| Split, and load by imports | 8.75 billion rows in 60,000 ranges | 27 s and 894 s; none of 1,424 imports failed | 53 |
| Full backup, under traffic | 622 GB | 968 s, which `backup_rate` decides | 34 |
| Import, until held | 500 M unsorted rows in 816 files, among the live rows of 10,000 ranges | 241 s | 58 |
| Its abort, after one more backup | | 57 s | 85 |
| 169 incrementals, one after another | 680 MB | 29 beside the import and its abort: median 10.9 s, at most 33. Later 5.0 s (3.6–7.4) | 27 |
| Scan of the source | 8,752,821,530 rows, all right | 200 s | 54 |
| Restore of everything, to a moment when the import was held | 8,751,725,839 rows, all right | 349 s, and 222 s to compare | 72 |
| Restore of everything to the end, from the full backup and those 680 MB | 8,752,821,530 rows, all right | 371 s, and 245 s to compare | 70 |

The restores took in 26 to 27 MB of one copy for each core-second of the nodes, which misses the target of 30, and 7 MB for each of the machines'.

All 40.3 M requests were answered, and rightly, while 201,423 leases moved; 37 more moves failed. The rate was a hundredth of the target's, and
the latencies were still outside the limits. These are milliseconds, and the percentiles are those of the median second:

| During | Read p50 | Read p99 | Transaction p99 | Longest wait |
|---|---|---|---|---|
| The full backup | 2.8 | 14 | 37 | 2,400 |
| The import | 3.1 | 33 | 107 | 2,900 |
| The abort | 3.5 | 45 | 262 | 6,900 |
| Incrementals alone | 2.8 | 13 | 31 | 570 |

![Latency and the time of each incremental, through the full backup, the import and its abort](fleet-data.svg)

Nodes held 12.5 to 16.8 GB each, and 7.1 to 18.4 just after a restore. They had at most 1.8 GiB resident, 13 sorted runs and 10,500 open files.
With the clients, the kernel and the tunnel, the machines used two to three times the nodes' cores. [The journal](two-terabytes.md) has the rehearsal, and what is still weak.

## Headroom

```sh
# On each 8-core, 32 GiB machine, for 56 or 67 values of K. A machine lies in one zone.
GOMAXPROCS=2 GOMEMLIMIT=330MiB waybill start --store /data/$K --listen 0.0.0.0:$((14000+K)) --advertise $NAME:$((14000+K)) \
    --zone $ZONE --join m1:14000,m2:14000,m3:14000 --cache 8MiB --insecure &
# On one more.
waybill workload ledger --endpoints m1:14000 --shipments 1006000 --ranges 503000 --quiet --lease-moves 500 --rate 5000 --duration 90s --probes 100
waybill backup create "$URL" && waybill backup fingerprint "$URL" && waybill fingerprint
```

The smaller of these two runs had `GOMAXPROCS=3` and no limit on memory. Each lost a machine under traffic, and took its backup
without it. Neither had a wrong answer or a failed request, and both backups' fingerprints equal their clusters'.

| | 102 nodes on 3 machines | 1,006 nodes on 16 machines |
|---|---|---|
| Ranges | 50,000 | 503,000 |
| From `init` until all are live | 1 s | 6 s |
| Splits a second | 1,050 | 3,000 |
| Requests and lease moves a second | 2,000 and 98 | 5,000 and 497; 239 of 45,043 moves failed |
| Lost | A zone of 34 nodes, frozen | 56 nodes, for good |
| Longest wait then, of a probe and of a request | 4.1 and 4.5 s | 6.7 and 9.4 s |
| Rows compared | 1.4 M | 7.1 M |
| Full backup | 3 s for 107 MB | 56 s for 557 MB |
| A node's sockets under traffic: mean, and most | 200 to 270; about 500 | 111; 2,130, on one that had just asked all others |
| A node's resident MiB under traffic: mean, and most | 250; 305 | 348; 365, at its limit |
| The same afterwards | 110; 153 | 174; 356. One had 1,005 during the backup |
| A node's CPU under traffic | 8% of a core | 6.4% |

![Latency by second as 1,006 nodes lose a machine](fleet-headroom.svg)

The larger run's machines were two thirds busy at best, and often full. Its read p99 was about 35 ms once the balancer had finished, and its
transactions' 100 ms. With so little CPU, what every node must hear of is what limits it:

- After the loss, latency stayed high for 30 s.
- `fingerprint` took 103 s. `status` took 30 s in the measured build, which asked every range, where [this one asks each node once](../../test/scale/README.md#1000-nodes-and-500000-ranges).
- After `dead_after`, about four fifths of the 83,600 lost replicas were rebuilt in 90 s. That filled every machine, and **the cluster was not seen to settle** in 90 s more.
  The measured build lacked the [pacing of repair](../../internal/placement/README.md#balance) beside such thin traffic.

## Sizing for 40 TB (extrapolated)

Nothing near this size has run. Here 40 TB is one copy after compression, which is 74 billion shipments, or 59 times the [largest run](#data). The figures multiply
that run's, so they assume that work spreads evenly and that cores are as slow as those above. Above all, **no node has held more than 19 GB**, and these would hold 1 TB.
**The whole last column is extrapolated.** Its basis is from real nodes, unless it names [the model](../../internal/storage/lsm/FORMAT.md#a-node-of-1-tb). Absences, bad blocks and lost disks were tried on [three nodes of 12 to 14 GB](terabyte-node.md).

| | Basis | For 40 TB on 120 nodes of 8 cores |
|---|---|---|
| Disk | 540 bytes a shipment, three replicas. The fullest node had 13% more than the mean, and 24% after a restore. Garbage adds up to 8% in the model, and added up to 16% on a real node after faults. Fill disks to two thirds at most | 1 TB of data, so 2 TB of disk, a node; more for `history` |
| Ranges | `range_size` is 512 MiB, and a range splits in the middle | 75,000 to 150,000, or 1,900 to 3,700 replicas a node. Set 1 GiB to halve that |
| Cores | Two were enough for the jobs beside light traffic, but not within the latency limits | At least 8 a node, and see [the main job](#the-main-job) |
| Memory | Nodes had at most 1.6 GiB beside a `--cache` of a 58th of their data. In the model, with 8 GiB of cache for 1 TB, a cold get takes 1.05 file reads | 32 GiB: the default `--cache` of 8 GiB holds the indexes, 3 GiB go beside it, and the rest is page cache |
| Wear | The model writes about 14 bytes of tables for each byte of new rows, at 7,500 row writes a second | 1 TB of tables a day, or about half a drive write |
| Background reads | In the model, collection reads 86 GB a day. The scrubber and the comparison of replicas each read the store once a week | 0.4 TB a day, or 4 MB/s |
| An absence | [Shelves](../../internal/storage/raftlog/FORMAT.md#the-shelf) grew by 2.2 MB/s, under 30,000 requests/s, purges and imports. They take up to a 16th of the disk. On about a core, catching up took a fifth to a half as long as the absence, and requests waited for seconds meanwhile | Four hours cost about 32 GB and no copy, if the node was drained. Otherwise it is [awaited](../../internal/placement/README.md#a-silent-node) for 30 minutes |
| A lost node | At the default `repair_rate`, each of two peers sent 196 to 234 MB/s of stored data, for ten seconds. Eight or more would send | 10 minutes at best, and an hour while their clients' requests wait, from when it is decommissioned or no longer awaited |
| A bad block | [Its ranges](../../internal/node/README.md#what-a-bad-block-costs) are copied | 0.5 to 1 GB |
| Blob storage | A full backup took 0.92 of one copy | 37 TB for each chain, and its increments |
| Full backup beside traffic | The default `backup_rate` wrote 1.2 MB/s for each core that it counts, and doubles every hour | A little over 3 hours |
| With a higher rate | 16 MB/s for each core, on 26 machines | 40 minutes, if storage takes 16 GB/s |
| Incremental | 5 s for 60,000 ranges | 6 to 13 s |
| Import of 500 M rows beside traffic | 241 s, with `import_rate` counting 544 cores | 2 to 4 minutes, and one more to abort it |
| Restore | 7 MB of one copy for each core-second of the machines, from a chain with next to no increments | 100 minutes for the full backup alone, if storage gives 6 GB/s and each disk takes 190 MB/s |
| Restore of a week whose increments are 1.6 times its full backup | [A chain of 20 GB](earlier-figures.md#long-chains) on one faster machine, times 4,800 | 96 TB in 87 to 115 million reads; with many nodes, expect the latter. The cores need about 30 minutes, for which storage must give 56 GB/s and each disk take 640 MB/s. At 16 GB/s, 100 minutes |
| Objects | The same | 660,000 for a full backup, which 660 requests list and as many delete |
