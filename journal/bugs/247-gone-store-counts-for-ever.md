# 247. After a decommission, one old disk that lost nothing ended feeds

**How it showed.** Found by an independent trial of the fix of [bug 215](215-feed-position-moments-after-a-copy.md). A sound position was refused after one disk was put back unnoticed.

**Cause.** Receipts named the removed node's log for ever, and a store that is gone counts as a second beside one that lacks its position (F5).

**Fix.** A feed that finds a store gone checks the others' logs, and then forgets it.

**Cost.** One round of questions for each store that leaves. A consumer that was away from the removal until after such a put-back is still refused.

**Test.** `TestOneOldDiskAfterADecommissionEndsNoFeed`.
