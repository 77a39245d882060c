# 385. Reads failed with `damaged` beside two sound replicas

**How it showed.** A replica with a bad block waited 42 s for its copy, while leases moved and ranges split. Reads, transactions and a feed failed meanwhile.

**Cause.** A holder sent such calls on only for 15 s after it had found the damage, but the lease could come back later. Its requests for a copy also backed off to one in 10 s, and a split voids a copy.

**Fix.** Calls are sent on for as long as a sound voter is in touch. The replica asks again, or hands its lease on again, twice a second.

**Test.** `TestNoReadFailsWhileALeaseKeepsReturningToADamagedReplica`.
