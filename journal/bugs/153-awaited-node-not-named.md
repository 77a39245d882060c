# 153. A range waited for a node that could not be abandoned

**How it showed.** Found by the simulator, in seed 1,001,395. Four ranges had two sound replicas each and stayed down. `status` named no node that they waited for, so `node abandon` would have been refused, and only `recover` was left.

**Cause.** Only a replica in doubt said whom it waited for, and it went by its own descriptor. This one had been down while the absent node got its replica.
The other survivor knew of that node, but was not in doubt. One crash and one dead node are enough for this.

**Fix.** A replica also names the absent ones once a vote in doubt has fallen short of electing it, until it knows of a leader. Who may be elected is unchanged.

**Test.** `TestDeadStoreIsAwaitedThoughTheReplicaInDoubtMissedItsJoining`.
