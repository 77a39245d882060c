# 257. After a failover, a TypeScript follower goes on from a time with no receipt (open)

**How it showed.** Found by an independent tester of [bug 254](bug-254-typescript-feed-over-a-put-back.md). A failover cut a period, and all disks were put back while the consumer was on its last row. It kept a lost write, with no error.

**Cause.** The client finishes such a period at its newest row's timestamp. That is judged like a scan's time, so a loss within about 2 s of the copy passes.

**What failed.** The first fix of 254 left that `resolved` line out. The client still went on from it, and keys then came out of order between two such lines, so that was undone.

**Left to try.** The client could read the cut period again up to an end that the node chooses, skip what it gave, and hold back newer versions of the keys that it has passed. Or a node could write a receipt for a chosen end.

**Test.** It has none of its own. The marked test of a scan's time shows the same judgement, and the README's known issues name this case.
