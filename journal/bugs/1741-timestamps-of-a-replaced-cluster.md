# 1741. A cluster that replaces another can take that one's timestamps for its own (open)

**Found by** the tester of the fixes to standbys, feeds and restores, as leads.

**How it shows.** The old cluster runs on, and gives a timestamp that is later than a write of the new one.

- A feed of a promoted standby from that bare time lacks the write. The manual has such a consumer built again.
- A one-shot transaction with that `read_timestamp` overwrites it, in a cluster that was restored and not promoted.

A revert to such a time is not affected: it gives the state that this cluster had then.

**Cause.** A timestamp does not name its cluster, and the same number is a good time of the new one.

**Why it stays.** Only the caller knows where a time came from. [1360](1360-promoted-trusts-foreign-reads.md) and [1610](1610-unchanged-since-of-the-old-primary.md) have it say so for writes to a promoted standby.
The same rule here would refuse, for good, every released consumer that resumes by time after a promotion, and every plain HTTP transaction in a cluster that once restored another's backup. It was not built.
Cursors, and the four clients' transactions, do name their cluster.

**Tests.** `TestFeedTakesNoLaterTimeOfTheOldPrimary` and `TestRestoredClusterTakesNoReadOfTheOldOne` are expected to fail.
