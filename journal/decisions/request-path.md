# What a request costs outside the store

A get that the store answered from memory still took three goroutines at the node, and left about 2 KB
of garbage between the two ends. Profiles are from a busy 32-core AMD EPYC
virtual machine, so they show proportions.

## At the node

| Change, in 126728f | Why |
|---|---|
| A plain get and its answer are fixed fields and bytes inside the batch's protobuf message | They are read in place, and the value goes from the cache into the frame |
| The stream's reader answers them, from memory only | Nothing there can wait for the disk, so no worker is needed |
| It also serves up to 16 other requests, and writes the answers itself | A small batch's two wake-ups cost more than its requests. A reader that stays 2 ms is replaced |
| Urgent requests come in frames of their own | They are then such a small batch |

At 300,000 requests/s, `serve`, `rpc` and decoding now take about 5% of a node, or 0.7 µs a request.
`BenchmarkGet` in `internal/node/kvservice`, which has both ends in one process and no store, in single runs:

| | Before | After |
|---|---|---|
| Bytes and allocations a call, 256 callers | 1,892 and 14 | 289 and 3 |
| µs a call: 1, 16, 256 and 4,096 callers | 63, 10.5, 2.5, 1.8 | 70, 8.5, 1.9, 1.0 |

Decoding commits in place was left alone. The generated decoder does not clip its slices, so an append to one key
could overwrite the next field.

## The client's garbage collections

`bench` holds its own collections off during traffic, and `--collect` does not. With them, read p99 was hundreds of
milliseconds. There were three causes.

**Garbage.** A get now leaves only its key and value. That alone was not enough.

**The generator.** It kept at most 256 idle goroutines for each lane. After a stall, each burst of answers ended
thousands of them, and the next requests made them again. Their contexts and stacks took a fifth of its CPU. It now
keeps them for a second, and uses the last one first. This holds for every system that `bench` drives.

**Assists.** During a collection, a goroutine that allocates anything must first mark 64 KiB. A thousand callers that each
allocate one value thus take every core until the marking is done. Small values are now cut from blocks of 4 KiB, so
that one get in fourteen allocates. A value that is kept holds its block, which the manual says.

`bench traffic --collect --duration 3s`, 1 M rows, nodes on 12 cores and the load on 20, three runs in turn, all with the
new generator. The host was overcommitted: the virtual cores waited between an eighth and half of the time that they ran.
The first column also has an older store. Read p99 in ms, on the second run at each rate:

| Requests/s | 83767dd | 0666c9c | 0666c9c with blocks |
|---|---|---|---|
| 160,000 | 124, 354, 1,810 | 32, 46, 52 | 10, 11, 15 |
| 300,000 | 877, 1,163, misses | 344, 399, misses | 18, 34, 397 |

So it is much better, and not yet good. The first run at a higher rate still had a p99 of 110 to 560 ms five times in six.
On a quiet eight-core machine at 100,000 requests/s, read p99 was 3.4 to 4.1 ms without blocks and 3.1 to 3.4 with them.
What is left to mark is the program's own heap. A call that reads into the caller's buffer would allocate nothing, but
ordinary programs would not use it, so it was not built.

## A lone client

In the same runs, with the median of each:

| ms | 83767dd | 0666c9c with blocks |
|---|---|---|
| Get | 0.28 (0.23-0.39) | 0.27 (0.24-0.34) |
| `GetMany` of 100 keys | 1.4 (1.2-2.8) | 1.6 (1.5-1.9) |
| Scan of 100,000 rows | 157 (129-207) | 134 (116-141) |
| Put of 1 MiB | 9.7 (9.4-19.6) | 10.6 (9.5-11.3) |
| Command-line get | 18 (18-31) | 21 (19-25) |

No difference there is outside the noise. On a faster machine a get fell from 0.31 ms to 0.13, but the first figure
includes the cold start below.

- **Scans.** A page's rows now share allocations at both ends. The node's reading and the client's copying still take
  turns, since the next page's start is known only from the last. `bench` had also charged the client for page faults, 42% of
  its time, by never collecting.
- **Gets of 5 ms** in the first half second were the kernel clearing huge pages of the node's cache, once each.
- **The command line** takes 13 ms on that faster machine, and `waybill version` takes 9. Of those, 6.6 ms go to
  initialising 316 packages, none of which takes over 0.6. Only a separate client program would avoid that.
- **Large puts** are the store's: nearly half of the nodes' time goes to flushing and compacting them.
