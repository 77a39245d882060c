# 4240: After an expiry, a time with no state was served as an empty one

**Found** by an independent tester. A cluster was backed up while empty, filled by a restore, and then backed up to a narrower chain. After an expiry, a restore in place to the blank time deleted the live rows.

**Cause.** Only the later chain knew that the earlier one's times had no state. Its base kept only the last link's periods. A whole chain's expiry could lose them too, since a new chain named a period only if a chain that it had read reached back so far.

**Fix.** A base names the periods of all links that it replaces. A chain names every period before a fill unless it has read all chains. And a chain does not expire while it is the last to name a period that another has times in.

**Test.** `TestBaseStillNamesTheTimesOfAnEarlierChainThatHaveNoState`, `TestChainStaysWhileItAloneNamesAnothersTimesThatHaveNoState` and `TestEachLaterChainNamesTheTimeThatTheClusterStoodEmpty`.

**Cost.** Where an earlier release has already lost a period, it is missing until the cluster's next backup to that URL.
