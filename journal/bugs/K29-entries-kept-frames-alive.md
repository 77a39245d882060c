# K29. Waiting entries kept the log's frames alive

**Found by** a benchmark, as [bug 950](950-catching-up-in-1-gib.md), which left 230 MiB of frames untraced.

**How it showed.** A node with 1 GiB ran out of memory as it caught up. Heap profiles of that benchmark, at 700,000 rows, still had 61 MB of frames beside a cache of about 8.

**Cause.** An entry that is read from the cache shares its frame's memory, and such a node's frames have up to 8 MiB from many ranges. So one small entry that waits to apply keeps all of that.
The next frames also went on in the same memory. The test shows both. That they were all of the 230 MiB is not proven, since a profile does not say who holds what.

**Fix.** A small entry of a large frame is copied, and no other frame shares a large one's memory.

**Cost.** One copy of such an entry.

**Left.** The same profiles showed [bug 1722](1722-restart-reads-a-whole-backlog.md).

**Test.** `TestSmallEntryKeepsNoLargeFrameAlive`.
