# 730. A failover or a merge during each run starved a long Update

**How it showed.** The open part of [bug 450](450-split-during-a-long-commit.md). A run of very many keys can keep its holder so busy that the lease lapses, so it may meet a failover every time.

**Cause.** Locks were only in the holder's memory. The writers that waited for the failover got in before the next renewal could.

**Fix.** The holder notes renewed locks in its log. See [the decision](../decisions/hot-keys.md#locks-of-a-long-run).

**Result.** An Update that read 990,000 keys beside eight writers committed in its fourth run, the first that renews, in three tries of three: after 86, 109 and 120 s. In the second, a holder was killed during that run.
Three nodes and the client shared four cores of a machine with a load average over 100.

**Tests.** `TestLongUpdateGetsThroughIfItsHolderFailsDuringEachRun`, `TestLongUpdateGetsThroughIfItsRangeIsToMergeDuringEachRun`, `TestLocksOfAFinishedUpdateDoNotComeBackWithAFailover`, `TestNotedLocksBeginWithTheNextLeaseUnlessStale`.
