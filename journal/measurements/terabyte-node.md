# Toward a node of 1 TB

These runs came before [tiers, the joining of small tables and the higher rate of repair](../decisions/tiers.md).

Single runs on three cores of a shared machine, whose load average was 140 to 330 and which at times lost half its CPU to its host. So counts and bytes hold, times are upper bounds, and latencies say nothing.

## Three real nodes

Each ran under `ulimit -d` of 1 GiB, which does not bound the page cache. They had 7 million shipments, 3.9 GB each, a `history` of three minutes, and 10,000 requests/s of the ledger with 5 lease moves a second, for 28 minutes.
The target was 12 GB and an hour.

| Event | Result |
|---|---|
| A node is killed for 6.5 minutes, with an import of 0.5 GB | No copy. 239 runs of entries came from shelves of 0.7 GB. Healthy 174 s after its start |
| A bit is flipped in a table | The scrubber found it, and one range was copied |
| A node loses its disk | Healthy after 100 s |
| Answers | All right, and 50,175,846 rows compared. 204 requests failed on their deadlines |
| Latency | **Missed:** over 1% of requests waited a minute. While the absent node caught up, each node got a quarter of a core, and up to eight ranges were unserved at a time |
| Memory | At most 651 MiB resident |
| Size | Apart from the import, tables grew by about 11 MB a minute. Posts add events for good, about 4 MB a minute, and no compaction had reached the bottom level. So **levelling off is not shown** |

| Afterwards, with 4.8 to 6 GB and no traffic | Result |
|---|---|
| A bad frame early in a log of 600 MiB, at a start | The store was kept, with no copy |
| Two shelf files of each peer with a flipped bit, and a third removed | 52 copies, and the other ranges from the shelf. The imported keys agreed on all replicas |
| Four bad blocks at a sender during a rebuild; it and the receiver are killed once each | Healthy after about 130 s, and neither gave its store up |
| Rebuilding 6.0 GB | 58 core-seconds at the two senders, and 58 at the receiver |
| Idle, with 1,507 replicas and the scrubber | 1.0 to 1.5% of a core; 135 to 336 MiB resident, caches included |

**Repair stays at 150 MB/s.** A core decodes and packs 100 MB/s of stored data, and another unpacks and writes it. So 250 MB/s would take 2.5 cores of each sender. A higher `repair_rate` allows that, but what it costs
the traffic was not measured, so the default stays. Sending stored blocks as they are would cost far less.

## The model

`bench terabyte`, at coarser scales than the [published run](../../docs/storage-format.md#a-node-of-1-tb). These overstate writes, and the reads for a get.

| Start | Scale | Day | Stored, GB | Space | Written | Read by collection, GB |
|---|---|---|---|---|---|---|
| 1 TB | 512 | 1, 2 | 1,072; 1,141 | 1.01; 1.05 | 15.5; 20.7 | 0; 59 |
| 1 TB | 2,048 | 1, 2, 3 | 1,140; 1,209; 1,257 | 1.03; 1.06; 1.08 | 20.0; 25.6; 31.0 | 0; 63; 84 |
| 4 TB | 8,192 | 1 | 5,378 | 1.02 | 20.0 | 0 |

The run of 4 TB was ended after one day, before collection began or writes reached the bottom level. It shows no steady state.

## Write amplification

The model of 1 TB at a scale of 4,096, where the buffer is twice too large. That gives 28.7 on day 3 where a scale of 512 gives 25 on day 4, so compare the rows only with each other.

| Shape | Day 2 | Day 3 | Of which young runs; each level downwards | Cost |
|---|---|---|---|---|
| Levels eight times apart, as now | 23.5 | 28.7 | 3.2; 4.5, 7.6, 5.8, 5.9 | |
| Four times apart | 19.4 | 21.4, with the bottom yet to be reached | 3.4; 6.9, 4.1, 3.7, 1.5, 0 | Space 1.16 and rising, and a third more reads for a get |
| Young runs up to a 256th of the store | 22.0 | | 6.3; 7.5, 4.9, 1.6 | Longer merges of young runs |
| Up to a 40th | 18.4 | | 9.7; 5.4, 1.4 | One merge of 27 GB takes minutes, in which flushes pass the 12 runs that slow writers. The model's disk takes no time, and hides that |

Flushes are the remaining 1.8. None reaches 15, so none was taken. That needs tiers of about four runs in place of the upper levels, and compactions of different tiers at once.

## Thin imports

One row among each hundred of 1.7 MB, in `TestAThinImportAndItsExportReadLittleOfWhatTheyLieAmong`. The check for existing keys now reads 99 KB, mostly filters, and the incremental 9 KB.
Keys that do exist still cost a block each.

Imports still leave small tables: 2,900 files for 4.9 GB, where a rebuilt node had 175. They are joined only from 16,384 slices on.
