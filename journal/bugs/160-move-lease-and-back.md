# 160. `MoveLease` could return with the lease where it was

**How it showed.** `TestMoveLeaseAlwaysMovesItOrRefuses` failed in 5 of 720 runs on busy cores. Found by a run of CI.

**Cause.** While the holder handed the lease on, the client asked the third replica, whose gossip did not yet know the target and which refused. The client then had a node's administration move the lease, which was by then a second move, and might be the way back.

**Fix.** After a refusal the client looks whether the holder has changed. A first guess, that a late order of the balancer undid the move, was built and changed nothing, so it was dropped.

**Test.** The same test, which then passed 1,200 times under that load. No deterministic one was made.

**Cost.** One more request after a refusal.
