# 4045. Lookups with pending writes held up a node's budget for 30 s

**Found by** an independent tester. Eight lookups with 12 MB of pending writes each hung until their deadline, and so did another caller's scan.

**Cause.** Each held the room of its body, and then queued for that of its page behind other bodies, which waited for what it held.
A lock with a scan could do the same, and so could the calls of a large message on the batched stream.

**Fix.** The page of a request that holds bytes or rows is an [extension](../decisions/overload.md#extensions). The gateway decides that in the one function through which it takes room.

**Test.** `TestRequestThatHoldsRoomDoesNotQueueForItsPage`.

**Cost.** None for a request that holds nothing yet.
