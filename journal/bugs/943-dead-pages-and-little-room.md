# 943. A node's garbage collections grew longer and more frequent as it ran

**How it showed.** After 17 minutes on [15 real machines](../measurements/fleet-main-job.md), a node marked its heap for 200 to 320 ms every 1.7 s. After four it had been 60 to 140 ms every 4 s.

**Cause.** The pages of indexes and filters stayed in the cache when a compaction removed their table, until the cache was full. They took 1.6 GB beside 8 GB of tables.
The room for garbage was meant to be 1 GiB, but was rounded down to a quarter of the heap, so a heap just over 2 GiB got half of that.

**Fix.** A closed table's pages are evicted, once they are an eighth of all. A heap over 1 GiB gets its own size as room, up to about 2 GiB, which is what one of 8 GiB always had.

**Tests.** `TestClosedTablesLeaveTheCache`, `TestALargeHeapGetsLessRoomForGarbage`.
