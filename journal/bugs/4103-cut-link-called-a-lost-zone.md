# 4103. `status` takes a cut link for a zone that is down (open)

**Found by** an independent tester.

**How it showed.** With only the link between two zones cut, `status` said that one of them "is down". Once it also called a range unserved, and pointed to `recover run --lost` for two nodes that were serving.

**Cause.** A node counts as live only if it answers the node that was asked.

**Why it is open.** The fix is to ask the other nodes whom they hear, and worse bugs came first.

**Test.** `TestStatusCallsNoZoneDownForOneCutLink` is expected to fail. The advice to recover was seen once, and has no test.
