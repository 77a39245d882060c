# 126. With deadlines, too many callers stalled commits across ranges

**How it showed.** 800 callers in 200 clients each added to two hot keys in different ranges, with a deadline of 1 s. Next to none succeeded, against 300 a second from 16 callers.
About 150 commits a second still applied, each just after its caller had left with `outcome_unknown`. Found by an independent trial of the clients.

**Cause.** The fix of [bug 102](102-deadlines-and-queues.md) covered only locks. The commit queue and the waiters for parts still served the oldest, which has the least time left.

**Fix.** They ask the same `Turns.TooLate`, with the range's recent turns of commits across ranges. One that is too late, while others wait for its keys, fails with `overloaded`.
A commit that read early is never passed over, since it was judged at its lock and later runs build on it. The rule's margin of 50 ms is now at most a quarter of the time waited, so short deadlines are not all too late.

**On the way.**

- Clients sent a commit that was passed over again. As the oldest it then took a turn with a few milliseconds left, which halved the rate under own IDs. That refusal is now final.
- With two anchors for the same keys, every decision gave way to an older commit at the back of a long queue, for up to 270 ms. A decision now gives way only to a commit that it could make conflict.
- A commit that lined up at its anchor again did so until its coordinator's deadline, and not its caller's.

**Result.** On real processes and a busy machine, one run of 8 s each: 800 callers made about 180 successes a second, and 16 made 320. Under own IDs, 600 made 110 and 16 made 150. Under ten outcomes were unknown in each.
With 1,600 callers and 3 s, [credit is cut](078-over-three-seconds.md) and calls wait in the clients too: they made about 150, and 1,210 outcomes were unknown.

**Cost.** A commit over gRPC or HTTP may now fail a little before its deadline ([bug 193](193-failed-before-its-deadline.md)). Clients of the last release send it again.

**Test.** `TestMoreCallersWithDeadlinesKeepTheThroughputAcrossRanges`, in six shapes.
