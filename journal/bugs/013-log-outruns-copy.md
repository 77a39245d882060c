# Bug 13: under steady writes, the log outran every snapshot

**Seen as** a range that was sent again and again and never rebuilt, as long as clients wrote. Found by review.

**Cause.** The log was cut by its size alone. A copy that took longer than the log lasted was useless when it arrived.

**Fix.** While a copy is on its way, its sender asks all the range's stores each second to keep the entries after it, since any may hold the lease
by then. The leader goes on asking its own store while the follower gains ground. A wish lapses after 15 s, so nothing has to be released (R10).
A move of a replica is no longer given up after 15 minutes while its copy is still being sent.

The trial patch carried all such entries forward at every cut, with no bound, which rewrites them each time. Now a few are carried, and for many the cut is put off.

**Cost.** The log may grow to 16 times its size, within a quarter of the free space. A copy that outlasts even that is wasted, as before.
A node of protocol 3 ignores the wish, so a lease that moves to one may waste a copy.

**Tests.** `TestCopyOutlastsTheLogUnderSteadyWrites`, `TestCutSparesWhatAFollowerWantsWithinABound`.
