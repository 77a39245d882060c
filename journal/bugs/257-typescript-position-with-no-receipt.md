# 257. After a failover, a TypeScript follower goes on from a time with no receipt

**How it showed.** Found by an independent trial of [bug 254](254-typescript-feed-over-a-put-back.md). A failover cut a period, and all disks were put back while the consumer was on its last row. It kept a lost write, with no error.

**Cause.** The client finished such a period at its newest row's timestamp. That is judged like a scan's time, so a loss within about 2 s of the copy passes.

**What failed.** The first fix of 254 left that `resolved` line out. The client still went on from it, and keys then came out of order between two such lines, so that was undone.

**Fix.** A node names a period's end, as `resolving`, with its first version. The client reads the period again to that end, and that node writes the receipt.
An `until` that the caller chose is simply repeated. So a feed that was cut gives the same lines as one that was not.

| Not taken | Why |
|---|---|
| Read again to the present, and hold back newer versions of the keys that were passed | They must come before that `resolved` line, so out of key order |
| A receipt for the first marked time after the newest row | Two followers that were cut together would choose the same, and the second reading of one would vouch for the lost position of the other |
| A receipt for any marked `until` | Reading up to a lost position would make it good |

**Cost.** A field in the request, one on a line of each period that has versions, and a header. A cluster that keeps no receipts yet names no end, and is read to the newest row as before.

**Siblings.** The Go client and the command line read the ranges themselves, keep the period's end through a failover, and check the logs that they read from. The trial's script got `not_covered` from the command line.

**Tests.** "a period that was cut ends where it would have", `TestPeriodThatIsReadAgainGetsItsReceipt`, and for Go `TestFeedIsToldOfDisksThatWentBackWithinAPeriod`.
