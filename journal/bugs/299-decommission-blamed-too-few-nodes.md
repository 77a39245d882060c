# 299. A decommission was refused for too few nodes, though six were staying

**How it showed.** Three of nine nodes were decommissioned side by side. One command was refused each time, with the advice to add a node.

**Cause.** Some range had all its replicas on those three. Its holder had no voter to give the lease to, which counted as an obstacle, although the holder was about to make one by replacing a leaving follower.
The one message for a decommission then spoke of replicas, whichever of the two could not move.

**Fix.** A leaving follower counts as a way out for the lease. A stuck lease and a stuck replica each have their own message. Each leaving replica needs a node of its own, and `node decommission` takes several nodes, which it judges together.

**Tests.** `TestAllNodesOfARangeAreDecommissionedSideBySide` and `TestDecommissionThatCannotEndIsRefusedWholeAndSaysWhy`.
