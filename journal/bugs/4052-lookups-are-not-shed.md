# 4052. A burst of lookups from Go is not shed (open)

**Found by** an independent tester.

**How it showed.** Lookups ran at 60% of the capacity, at three times it for 10 s, and at 60% again. 13 s after the burst, almost none was answered within a second. None failed with `overloaded` in the burst, and the client grew to 5 GB.

**Cause.** `atAnyNode` asks for each page by a gRPC call of its own, with no credit, shedding or retry budget. The node's reads for it count as begun work, which is never shed.

**Why it is open.** The fix is to send pages by the request stream, as other reads go. That changes the protocol.

**Test.** `TestExcessLookupsAreShed` is expected to fail.
