# What a backup costs

Unless a line says otherwise, figures are from a virtual machine of 8 cores that ran nothing else, which three nodes, the
blob server and the client shared.

## Beside traffic

Full backups raised the ledger's p99 from 1.3 to 13 ms for reads and from 2.7 to 29 ms for transactions, at 10,000
requests/s. The aim is a quarter more at most. Bulk requests already gave way once clients' requests queued for 2 ms, but a
p99 of 1.3 ms is lost long before that. Fifteen exports kept every core busy, and each block that they read became garbage.

| Option | Verdict |
|---|---|
| Read past the block cache | Pebble offers that only to its compactions, and to readers of files outside a store |
| Rest in proportion to the time that a page took | A starved node would starve its backup too, since the time includes waiting |
| Steer by the node's own p99 | It knows neither the clients' latency nor what it would be without the backup |
| A rate of bytes for each core, while the node serves any client | Chosen. It can be predicted, and set |

At 15,000 requests/s, with 550 MB of rows, in two runs each:

| `backup_rate` | A full backup takes | Read p99 | Transaction p99 |
|---|---|---|---|
| None, at 10,000 requests/s | 0.5 s | 9.7×, 11× | 11×, 11× |
| 8 MiB | 3.3 s | 1.36×, 1.06× | 1.56×, 1.08× |
| 4 MiB | 6.4 s | 1.25×, 1.14× | 1.21×, 1.17× |
| 2 MiB | 12.8 s | 1.01×, 1.07× | 1.03×, 1.04× |

The default is 3 MiB, so a backup under traffic takes some seventeen times as long as it could. A fixed rate has a trap: a
node that takes large values faster than that would never catch up, and after seven days its chain would break. So the rate doubles
with each hour that a backup has run.

## Incrementals

An export found changed keys with an iterator that skips blocks by their timestamps, and then sought each with a second one
that skips nothing, because the first can show rows that were physically deleted. That read a block of the lowest level for
every change, and eight keys' worth for every idle range. But only an import's rows are ever deleted above the link's start. So
where no import has committed since, the first iterator is enough, and a range whose newest version is older is not read at all.

## An idle cluster

A first full backup of 280 MB took 208 ms on 12 shared cores: 33 before any export, 140 of exports, 10 to publish, and 25
until the waiting client next polled.

- The three races of conditional writes took 25 ms. They now run beside the exports, since only the manifest depends on them.
- Each export read a page and then packed it. It now does both at once, with pages of 256 KiB in place of 1 MiB, and reuses its buffers.
- A node's ranges were cut into as many calls as it runs at once, so the longest call set the time. A full backup makes four times as many.
- After an import into three nodes, one of them often held most leases: 23 of 32 in one run. They are now dealt out.

The first guess was that packing costs most. Reading does: the first backup takes twice the CPU time of the second, which finds the
blocks in the cache. SHA-256 and compression are an eighth each of the second.

With backup format 4 that backup took 0.29 s, and its lead over `pg_dump` fell from 4.0 to 3.3 times. In a profile the rows' fingerprint is 20% of its CPU, and the spool about 5%. Authors do not show.
Both stay, and two things make up for them:

- A node has memory for four exports, and each kept its place while its last object was uploaded: 13 ms beside 45 of work. A spooled object takes no memory, so the next export now starts meanwhile.
  With that alone, on 12 idle cores, five runs took 0.19 to 0.26 s, with a median of 0.21. The old version did not run in turn with them.
- An export appends a row's bytes as they came, and does not encode them again. That was about 4% of the profile, and was not timed by itself.

Of such a run, 24 ms pass before the first export and 20 after the last.

One range is still read by one export, so a cluster with fewer ranges than cores is not fully used.

## Spreading a restore

Merges ran on all nodes, which hid that the rows did not go there. A range is born on its parent's stores, and an empty cluster
has one range. Restoring 850 MB into twelve nodes put all 32 ranges on three of them, which used up to 16 core-seconds each while
others used one. The balancer would have moved them later, when they were full.

The new ranges are now dealt out while they are empty, and each merge runs where its range is held. The same restore used 2.7 to 4.0
core-seconds on each node. In the next run three nodes got nothing: the cluster was a second old, and gossip had not told the job's
node of them. It now waits up to two seconds to hear of every node that has a number.
