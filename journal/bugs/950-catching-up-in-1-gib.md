# 950. A node with 1 GiB ran out of memory while it caught up

No answer was wrong, and the other two nodes went on serving.

**How it showed.** `bench fullnode --rows 6000000 --duration 2m --rates 15000 --handles 4`, on five cores and with the stores in memory. In two runs of two, the node that had missed two imports
ended with `out of memory` within a minute of its return. In a run that was short of CPU it survived, with 878 MB resident.

**Cause.** The write buffers and the log's cache had fixed sizes, and catching up fills them all at once. The heap's limit was about 520 MiB, and 647 were live: 230 in the log's frames, 195 in write buffers and 74 in indexes.
The log's cache should hold only 64 MiB. What keeps the other frames alive was not traced.

**Fix.** A write buffer takes at most a 32nd of the heap's limit, and the log's cache a 64th. The one run at that size since then passed, with at most 454 MiB live, which is a thin margin.

**Tests.** `TestBuffersThatCatchingUpFillsFitASmallHeap` checks the sizes. Only the benchmark shows the crash.
