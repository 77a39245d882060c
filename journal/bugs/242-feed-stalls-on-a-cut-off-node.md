# 242. Feeds stalled on a node that was cut off from its peers

**How it showed.** Found by an independent trial of the fix of [bug 215](215-feed-position-moments-after-a-copy.md), which caused it. Followers were silent for a whole partition, and bounded reads failed, though all ranges were served.

**Cause.** A feed asked one node for its receipts, and asked the same again for as long as that answered the client's pings.

**Fix.** After a failure, or a second without an answer, the feed turns to the next node, and keeps to the one that answers. The time doubles with every third failure in a row.

**Cost.** Each feed that meets such a node loses a second or two, once.

**Test.** `TestFeedsGoOnWhileANodeIsCutOffFromItsPeers`.
