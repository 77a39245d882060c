# 1835. After a recovery, a new node got the store ID of a lost one

**Found by** the tester of the fix for 1564.

**How it showed.** Node 4 joined while the later survivor was down. After the recovery, the next new node was number 4 too. The lost one could then not rejoin.
By reading, it would have taken the new node's place if that was down, and had its own old store deleted as spare.

**Cause.** The recovery raised the counter of numbers only to the highest that a survivor knew. It passed over unknown range IDs and serials, but not over these.

**Fix.** If the counter's range is recovered, it passes over 100 numbers. An upgrade and a split each waited to hear of every number up to the counter, and now leave out those with no row in the table of nodes.

**Cost.** Numbers have a gap. Nothing that survives can show that more than 100 nodes joined unseen.

**Tests.** `TestNewNodeDoesNotGetTheNumberOfALostOne`, `TestNumbersThatARecoveryPassedOverHoldUpNoUpgrade`.
