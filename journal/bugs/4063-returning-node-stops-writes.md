# A node that was cut off during a switch stopped writes for good

**Found by** an independent tester.

**How it showed.** The node returned after the rejoin and the switch back, and all writes failed. In another form it returned after an `unfence` without the storage, and its own ranges refused writes.

**Cause.** It had the ranges store a stop as of its own present, which was later than the stop's end. And only a look at the storage made it forget a fence.

**Fix.** Such a stop follows the last that the node knows of, and goes by no clock. A fence that a node has seen is held against each policy, which ends it by time or by name.

**Test.** `TestNodeThatReturnsAfterTheSwitchBackStopsNoWrites`, `TestNodeThatReturnsAfterAnUnfenceNeedsNoStorageToTakeWrites`, `TestSearchFindsEachFlaw`.

**Cost.** None.
