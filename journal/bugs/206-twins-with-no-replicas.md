# 206. Twins ran side by side for as long as neither had a replica

**How it showed.** Found by an independent trial, as the rest of [129](129-store-left-behind.md). A node with no replicas was paused, its disk was copied and started elsewhere, and the original resumed.
Neither exited, and the node's address flipped between the two. No write was lost.

**Cause.** The loser of such a contest learns of it from a peer that has accepted the other. No peer meets a store with no replicas.

**Fix.** A store with no replicas asks at the address that contests its own. If its twin is there for 5 s and has the higher nonce, it marks its files and exits. Within that time the peers decide, if they can.

**Not taken.** Both could ask one member to check them. If that had never met the store, it might accept an old copy first, and then refuse a sound store that has replicas.

**Test.** `TestOneOfTwoTwinsWithNoReplicasStops`.
