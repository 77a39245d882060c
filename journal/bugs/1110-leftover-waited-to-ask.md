# 1110. The status took 16 s to turn healthy after some restarts

**How it showed.** Six times in four records of an independent check, `status` said for 15 to 16 s that a restarted node was not vouched for. No answer was wrong.

**Cause.** A store is in doubt while any of its replicas is. If a range has done without the store and then been merged away, no peer is left to tell its replica. That must ask, and first did so after 10 to 15 s ([285](285-leftovers-went-one-a-second.md)).
The wait only spares a cluster questions. The answer is judged the same whenever it comes, since a freeze for a merge is on disk before the merge goes on.

**Fix.** In a store's first 10 s, a replica that has no leader and is not vouched for asks every 2 to 3 s. The store's limits on such questions are unchanged.
In one run each of that check's restarts beside an absent node, for 100 s on a shared machine, the longest wait was 13.8 s before and 3.6 s after.

**Test.** `TestLeftoversOfMergedRangesGoSoonAfterTheirNodeIsBack` now demands a healthy status 8 s after the start. Without the fix, all 119 leftovers are still there then.
