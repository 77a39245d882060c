# 450. A split during each commit starved a long Update

**How it showed.** The open part of [bug 243](243-renewal-of-many-keys.md). With a split 30 ms into each commit, a slow `Update` beside eight writers starved in 12 tries of 15.

**Cause.** A commit gave up its locks for a place in its anchor's queue, and a prepare for its part. A split drops the place. It also costs the attempt, and so the parts in all other ranges.
Writers got in before the next attempt.

**Fix.** Locks that are being renewed stay until their transaction is decided. They already pass through splits and handoffs. Other locks go as early as before, so a hot key's turn is no longer.

**Tests.** `TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit`. Each Update now commits in its fourth run, the first that renews.
