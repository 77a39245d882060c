# The shared log

A node has 1,500 Raft groups, and an average one writes five times a second. Only a log shared by all
of them can spread the cost of a sync. The format is in `internal/storage/raftlog/FORMAT.md`.

Figures come from `go test -bench . ./internal/storage/raftlog` on a 32-core Xeon virtual machine with ext4,
at a load average near 29 from other work. Entries hold 300 bytes and go round 1,500 groups.

| Entries a sync | Time a sync | Allocations a sync |
|---|---|---|
| 1 | 265–340 µs | 5 |
| 32 | 456–514 µs | 7–9 |
| 1,000 | 2.5 ms | 33 |

Opening 512 MiB of such entries from the page cache took 1.2 s. A cold disk was not measured.

## Telling a torn write from damage

Stopping at the first bad record would turn a flipped byte into a forgotten vote. Calling any valid
record after a bad one damage would refuse ordinary crashes, since a disk may keep a write's later
blocks and lose its earlier ones. So the checksummed unit is the whole sync, and one is written at a
time: a later header then proves that the bad frame had been synced. Headers are salted so that a
stored value cannot pass for one. The price is that writing and syncing never overlap.

Gaps in file names show only a missing middle segment. A manifest shows the first and last too, for
four small syncs every 32 MiB.

## Cheap syncs

Pebble's `Preallocate` keeps the file's size, so each append still changes metadata. Writing 256 KiB
of zeros ahead of small frames lets most syncs overwrite in place. Two runs each:

| Entries a sync | Preallocated | Also padded |
|---|---|---|
| 1 | 477, 504 µs | 340, 320 µs |
| 32 | 716, 784 µs | 514, 456 µs |

Frames of 32 KiB and more are not padded, so bulk loads are not written twice. Recycling old segments
was not tried; it would help only after the first 512 MiB.

## Memory

The index costs 24 bytes an entry, with no pointers for the collector to follow. The cache is the
frames themselves, which readers alias, and it drops a frame at the first sync after five seconds.
Appends update the index by decoding the record just encoded, so they share recovery's code.

## Cutting

Writing a group's whole log again would be simplest, but a busy group would keep changing under the
copy. Cut carries only the unflushed entries that lie in the old segments. It reads them without the
lock and checks afterwards that none was replaced. Recovery therefore meets some old entries after
newer ones: it allows gaps while it reads, and demands none at the end.

## What the tests found

- Waiting for space spun for ever on a file system whose `Remove` succeeds for a missing file: each
  round believed it had just freed the reserve. The reserve is now tried once a write.
- The crash test once failed while it reused a dropped group's ID with cuts still queued. The likely
  cause was an old flushed index applied to the new group. Replicas never reuse an ID; the test no
  longer does, and passed 100 seeds.
- Five deliberate breaks (no data sync, either directory sync missing, unlisting before the carried
  records are synced, no recheck after reading) each failed the crash test.

## Against keeping the log in Pebble

`8ad6a87` keeps all ranges' entries in a Pebble store of their own, with its write-ahead log on, the same group commit,
and each range's last 64 entries in memory. `97c70be` takes that back. It ran alternately with `f98f699`, three times
each, on a 32-core AMD EPYC machine: three nodes on 12 cores, a million headers, the simple mix at 150,000 requests/s for 10 s.

| | Row operations per core-second | Read p99, ms |
|---|---|---|
| Shared log | 21,661, 21,997, 22,405 | 24, 120, 33 |
| In Pebble | 19,027, 20,759, 21,014 | 346, 37, 26 |

The shared log is 6% cheaper at the median, which is less than we expected, and stays. The latencies say nothing:
that version's load generator still collected its garbage during runs. Ten seconds is also too short to charge Pebble
for all its compactions.

Across machines the order was the other way round. The same two commits ran in turn three times, with a node on four cores of each of
three virtual machines and the load on a fourth: 300,000 headers, the simple mix at 80,000 requests/s for 8 s.

| | Row operations per core-second | Transaction p50, ms | Transaction p99, ms |
|---|---|---|---|
| Shared log | 31,533, 35,914, 35,562 | 5.8, 5.2, 5.1 | 11.8, 9.7, 8.3 |
| In Pebble | 33,262, 38,499, 37,466 | 6.8, 6.1, 5.7 | 12.2, 10.6, 10.2 |

Pebble's side was 5 to 7% cheaper in each round, and its median transaction 0.6 to 1 ms slower. Slower syncs may just have made larger
batches, and the runs were again too short for its compactions. So the CPU figures do not decide this either way.
