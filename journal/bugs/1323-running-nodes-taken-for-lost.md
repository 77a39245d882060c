# 1323. `recover apply` took running nodes for lost if it lacked their addresses

**Found by** the script of an earlier bug.

**How it showed.** A new cluster's first node was killed, and recovered with the two others in `--lost`, though they were serving. They set their stores aside, and an acknowledged write was gone.

**Cause.** The member table was saved at most every 250 ms. The survivor knew the others only from its ranges, which have no addresses, and `apply` took nobody's answer for no node.

**Fix.** The table is saved at once when a member comes or moves. `apply` refuses a lost node without an address, unless `--lost-at` gives one.
At their start the survivors ask again, at their `--join` addresses too, and do not begin while a lost node runs with its disk. That also covers one that had moved, or was cut off during `apply`.

**Tests.** `TestANodeWhoseAddressIsUnknownIsNotTakenForStopped`, `TestRecoveryDoesNotBeginBesideALostNodeThatRuns`.
