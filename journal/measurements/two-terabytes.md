# Two terabytes

[The fleet page](fleet-earlier-runs.md#data) has the figures. This is what the rehearsal found, and what is still weak.
The first release's [try at this](fleet.md#the-data-run) held 0.9 TB, and its restore stalled.

## The shape of the run

A machine had 24 GB for a store and 8 GB for a blob server, whatever its cores, so the data decided the number of machines.
Two cores each would finish in an hour and one core would not, but two came with 8 GiB, so a file in memory took 3.5 GiB of that out of use.
Every machine ran a node, a blob server and a client, from one script. The clients' own meetings were its only coordination.

The keys had nine digits for a shipment, and 2 TB takes 1.25 billion. The first digit now goes on with letters, which leaves smaller runs' keys as they were.

## The rehearsal

It had 26 machines, 120 M shipments and 194 GB. It ended with every row right, but with help: `backup_rate` was raised for most of the full backup, to save time,
and all nodes were restarted once, for the first fix below. No request failed, not even then.

| What we saw | Cause | Fix |
|---|---|---|
| The first incremental took 235 s, and later ones 6 to 24 s | Each checks a share of its chain. That listed the full backup writer by writer, and each listing asked the 26 servers one after another, but counted as one request. The share follows the time since the last link, so with more servers each incremental would have been longer than the last | Servers are asked together and counted, and writers are listed in groups (`f41feee`): 1.0 s |
| A client had 790 MB after its traffic, and 130 before | Every client got every other's figures by second, and client 0 kept a copy of them all for each link. By arithmetic that is over 19 GB for 136 clients | Client 0 adds them up, and sends in pieces (`54ae744`). Found minutes before the full run, in the rehearsal's samples of memory |
| One of 330 loading imports stood for two minutes, with the cluster idle | It waited for its empty ranges to be scattered, for all the time allowed. Why one did not move is not established | Scattering ends 20 s after the last range arrived (`346587f`, `8af2da5`) |
| 6,000 ranges became 8,500, and the balancer copied data to level them | Imports that met 19 to 25 ranges cut them into pieces of 8 MiB | From 16 ranges on only large shares are cut, and the loader's stretches are equal (`346587f`) |
| Six nodes at a time called their disks slow, and gave all leases away | Their own imports' syncs took 140 to 280 ms | Such writes must [last 15 s](../decisions/placement.md) |
| A quarter of a loading node's CPU went to counting skipped rows, of which there were none | The search stopped at every row of the import, and sought it again | It stops only at hidden rows |

We first blamed the slow incremental on the import's hidden rows, which an export has to step over. The job's phases showed otherwise.

Two changes were made by reasoning alone, and not compared with what was there. The clients' rounds of notes slow down with their number, since 136 would have
had 5,400 packets a second each. And a restore makes the ranges of nine more sections while three are being filled (`8af2da5`). A section's 256 ranges all leave the same three stores, and the
rehearsal, with three sections in all, had only ever done that on an idle cluster.

## What is still weak

The full run had `b975ff6` with `54ae744`, and its restores also `8af2da5`. It needed no help. It showed these, and none is fixed:

| What we saw | Cause, as far as we know |
|---|---|
| Requests waited up to 6.9 s during the abort, and in its worst five seconds the read p99 was 3.4 s | Not traced. In the rehearsal's abort, compactions took half the CPU of the busiest nodes, and one had 31 sorted runs |
| Waits of up to 2.9 s as the full backup ended | All 136 clients then wrote their files to import at full speed, on the nodes' own two cores. We take that to be the cause |
| An incremental takes 5 s, however little has changed | 3 to 5 s of it go to recording the link in 60,000 ranges, 256 at a time and in key order, so on a few stores at a time. Imports' steps go at random, and this should too |
| In the 200 s of the source's scan, nodes called their disks slow 211 times. Their leases piled up on others, 1,227 on one, and three nodes doubted their clocks for a moment | Their machines had no CPU left, and the timed write includes the wait for a core. The load had 124 such spells in 15 minutes, even with the longer patience |
| Just after a restore, nodes held 7.1 to 18.4 GB. The balancer made that 12.7 to 17.0 within four minutes | New ranges are not dealt to a node whose disk counts as slow, which happened 639 times in the two restores and their scans. Nor does a deal look at what nodes hold. With fuller disks it could fail a restore that fits |
| A listing of jobs twice took over 5 s | Not traced. The cluster was at full CPU, and had about 1,000 finished jobs or more |
| Deleting a striped backup's object asks every server, one after another | By reading; it was not run. An expiry of this chain would take about 20 million requests |

Loading wrote twice as much to disk as it left there. We did not split that up. The import of 500 M rows, which added 104 GB, wrote 740 GB.
