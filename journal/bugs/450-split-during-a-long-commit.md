# 450. A split during each commit starved a long Update

**How it showed.** The open part of [bug 243](243-renewal-of-many-keys.md). With a split 30 ms into each commit, a slow `Update` beside eight writers starved in 12 tries of 15.

**Cause.** A commit gave up its locks for a place in its anchor's queue, and a prepare for its part. A split drops the place. It also costs the attempt, and so the parts in all other ranges.
Writers got in before the next attempt.

**Fix.** Renewed locks stay until their transaction is decided, and last longer after a long run. See [the decision](../decisions/hot-keys.md#locks-of-a-long-run).

**What was left.** A failover or a merge dropped locks, which is [bug 730](730-failover-dropped-a-long-runs-locks.md).
With both fixes, an Update that read 990,000 keys beside eight writers still had not committed after 300 s and six runs. That was on three cores of a machine with a load average over 200, and why its runs lost was not traced.

**Tests.** `TestLongUpdateKeepsItsLocksThoughRenewalsAreLate` and `TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit`. Each Update now commits in its fourth run, the first that renews.
