# 730. A failover or a merge during each run starved a long Update

**How it showed.** The open part of [bug 450](450-split-during-a-long-commit.md). A run of very many keys can keep its holder so busy that the lease lapses, so it may meet a failover every time.

**Cause.** Locks were only in the holder's memory. The writers that waited for the failover got in before the next renewal could.

**Fix.** While locks are being renewed, the holder notes them in its log once a second, in the form that a handoff carries. The next holder begins with the last note. An empty note follows their end,
and the last release ignores both. A range that has a note refuses to be merged away; carrying its locks would have taken new fields in two messages.

**Result.** An Update that read 990,000 keys beside eight writers committed in its fourth run, the first that renews, in three tries of three: after 86, 109 and 120 s. In the second, a holder was killed during that run.
Three nodes and the client shared four cores of a machine with a load average over 100.

**Cost.** One small entry a second, and a look at all the range's locks. If the holder fails within a second of such a run's end, its keys stay locked for up to 3.2 s more.
A client that renews nothing for that long still counts as dead.

**Tests.** `TestLongUpdateGetsThroughIfItsHolderFailsDuringEachRun`, `TestLongUpdateGetsThroughIfItsRangeIsToMergeDuringEachRun`, `TestLocksOfAFinishedUpdateDoNotComeBackWithAFailover`, `TestNotedLocksBeginWithTheNextLeaseUnlessStale`.
