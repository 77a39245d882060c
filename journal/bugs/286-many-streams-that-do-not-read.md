# 286. Many streams that read no answers ended a node

**How it showed.** Found by an independent trial. Up to 2,000 streams of the Go client's protocol, with the `read` role, asked for a value of 60 KB and read nothing. A node capped at 1 GiB died within 28 s, in 2 runs of 2.

**Cause.** Each stream may keep a frame of answers and what is under way, however full the budget is. Nothing bounded the number of such streams.

**Fix.** The first one closed the oldest of too many streams whose write had taken over a second. Callers that read slowly got past that,
which is [bug 305](305-slow-readers-ended-a-node.md). Its fix covers both.

**Test.** `TestStreamsThatStopReadingAreClosedOnlyForOthersAndTheOldestFirst`.
