# How versions lie in Pebble

What this says of Pebble held until the store became [our own](own-store.md).

**Problem.** Point reads are 93% of the simple mix, and the target leaves about 18 µs of CPU for a
whole row operation. A versioned read through Pebble took 7–11 µs here, on a store with several
levels and a full memtable. That is twice the 4–5 µs that the design assumed.

**Method.** `go test ./internal/storage/mvcc -bench Ledger -cpu 2`: 1 M keys and 1.5 M versions of 256 bytes,
an outcome record with each write, a 1 GiB cache. The figures are process CPU in µs, compactions
included. They are single runs, side by side on a busy 32-core virtual machine, so differences under
about 15% mean nothing. The benchmark's Zipf exponent is 1.01.

| Variant | Zipf get | Uniform get | Zipf get, Pebble alone | Record miss | Reverse scan of 5 | Put with record |
|---|---|---|---|---|---|---|
| Columnar, 4 KiB blocks, 64 MiB memtable, a quarter of the cache for newest versions | 2.5 | 7.3 | 7.3 | 4.0 | 26 | 10.4 |
| Row blocks | 2.6 | 8.2 | 9.2 | 4.3 | 31 | 9.5 |
| 16 KiB blocks | 2.1 | 6.3 | 6.8 | 3.4 | 24 | 9.1 |
| 16 MiB memtable | 3.0 | 7.8 | 8.1 | 3.1 | 29 | 8.1 |
| Compacting level 0 at 2 sublevels, not 4 | 2.4 | 6.8 | 6.9 | 3.1 | 26 | 12.1 |
| Level 0 uncompressed | 2.3 | 7.1 | 7.9 | 4.0 | 26 | 11.6 |
| **Half of the cache for newest versions** | **1.2** | **3.6** | 7.8 | 3.9 | 28 | 10.7 |

**Choices.**

- *Pebble's `cockroachkvs` encoding.* It comes with a columnar schema, and reads from columnar blocks
  were 10–20% cheaper than from row blocks. A comparer of our own was not built: it would have meant
  row blocks, the generic columnar schema, or writing a schema.
- *A cache of newest versions in front of Pebble.* No setting of Pebble's moved a read by much, and
  the cache made it six times cheaper. It lives inside the engine, where every write passes, so
  leases and splits cannot make it stale. Writes update entries but never create them, so followers
  spend nothing on it. Its cost: it is on the Go heap, so it raises the collector's target by its own
  size, and applying a snapshot or removing a replica empties all of it.
- *4 KiB blocks.* 16 KiB looked better while everything was cached. With a 128 MiB cache it lost:
  22 against 18 µs for a uniform get, and 54 against 44 for the scan.
- *64 MiB memtables.* The skip list is 15% of the benchmark's profile, and 16 MiB made writes cheaper
  and reads dearer. The runs were too short to charge it for its extra compactions. Worth another look
  under the whole workload.
- *Records in a space of their own.* Beside their keys' versions, one excise would replace a range.
  But scans would step over an outcome for every commit, and finding prepared parts at start would
  read everything.

**Incremental export.** The time filter only tells the unfiltered iterator where to seek (B2). The
first version went back to that iterator at every key that the filter let through, and exporting the
newest 1,000 of 1.5 M versions took 149 ms of CPU, against about 950 for all of them. Memtables have
no filter, so it let through every key in them. Stepping the filtered iterator until it is inside the
window brought that to 21 ms.

**Durability without Pebble's log (R2).** The locals go into every ingest as files. Pebble flushes a
memtable that overlaps an ingested file first, so the applied index orders the ingest behind the
range's earlier batches. The tests cut the power at every sync and right after an ingest. They fail
without `DisableIngestAsFlushable`, and when the locals are written apart.

**Flushes were dearer than expected.** At first each snapshot and removal flushed on its own, often
twice, and always excised. The ledger workload on five nodes, with 600 new ranges being spread, then
had two faults.

- A node ended itself. An excise cancels a flush around its span, Pebble reports that as the flush's
  error and tries again, and the engine took it for a failed disk.
- At 10,000 requests/s for 20 s, the nodes used 224 core-seconds, with p99 at 48 ms for reads and
  313 ms for transactions. The likely cause, not profiled: each small flush is a file across the whole
  key space, every fourth rewrites the level below, and excises cancel those compactions.

Now such flushes are shared, and paced by the size of that level, up to half a second. Each local and
each kind of record has its own file, so the ingest overlaps no other range's writes. An empty span is
not excised, and a small one that is removed gets a range deletion. The same run took 129
core-seconds, with p99 at 9 and 44 ms; three nodes, where no replica moves, took 99. These are single
runs. The price is that small replicas move more slowly on a busy store.

**Found by reading Pebble, not by a test.** An excise drops the old files a moment before the
ingested ones become visible. An iterator opened in between sees the old applied index and no data.
So a view remembers which spans were being replaced, and refuses to copy them.

**Still open.** A page is charged for versioned deletions, but Pebble skips physical ones inside a
single step. Until they are compacted, a scan over freshly collected keys does more work than its
budget says.

**The cache of newest versions, on the main job.** `33f9593` gives the whole cache to Pebble's blocks, and `1684d5e`
takes that back. Against `f98f699`, alternately three times on a 32-core AMD EPYC machine (three nodes on 12 cores, a
million headers, the simple mix at 150,000 requests/s for 10 s), it served 18,533–19,262 row operations per
core-second, against 22,693–23,676 with the cache: a fifth less. Latencies overlapped. The cache stays. It has since
left the Go heap, so it no longer raises the collector's target. Across [four machines](shared-log.md#against-keeping-the-log-in-pebble), with 300,000
headers at 80,000 requests/s, it served 29,551, 31,344 and 30,533 against 31,533, 35,914 and 35,562 with the cache: a seventh less.
Not measured on the ledger mix, whose scans cannot use it.
