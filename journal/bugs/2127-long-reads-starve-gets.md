# 2127. Counts and long scans starved point requests, and one name took all feeds

**How it showed.** Beside 64 counts an HTTP get waited for 30 s. A certificate for one prefix took all 64 feeds of a node.

**Cause.** A scan's later pages went before new calls, in the one window of a node's HTTP and gRPC callers. Feeds had one counter.

**Fix.** [Long reads are bulk work](../decisions/long-reads.md), and the name with the most feeds gives way.

**Tests.** `TestLongReadsAndGetsOfOneSenderDoNotHoldEachOtherUp`, `TestOnlyALongScanHoldsItsPagesAsBulkWork` and `TestNameWithTheMostFeedsGivesWayUntilSharesAreEven`.
