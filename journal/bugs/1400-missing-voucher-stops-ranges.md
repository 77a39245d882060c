# 1400. After a planned shutdown, one missing node stops ranges that have no replica on it (open)

**Found by** the tester of the core.

**How it showed.** Seven nodes were stopped one after another, and all but the last started again. Most ranges whose three nodes ran took no write. After a power cut they all serve.

**Cause.** Each node but the first stops beside a silent peer, and so names a voucher. Most name the same one. Until that answers, the node takes no part in any range.

**Why it is open.** The node cannot just go on in doubt. Its voucher would not know of that run, and could later pass a copy of the stopped disk as one that has forgotten nothing.
So a fix changes the rules for vouchers, and earlier changes of that kind lost committed writes. It waits for an exhaustive search of the real code.
`TestNoShortHistoryWithOneOldDiskLosesAWrite` begins that, and fails if a vote in doubt is counted like any other. It is not enough yet: bugs 590, 820, 960 and 1181 each need a fault in the middle of a step, which it cannot place.

**Test.** `TestRangeServesAfterAShutdownOnceItsOwnStoresAreBack` is expected to fail.
