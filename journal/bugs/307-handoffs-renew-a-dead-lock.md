# 307. A dead client's lock never ended while the lease kept moving

**How it showed.** Found by an independent trial. A lock of 3.2 s was renewed once, and its owner died. With a lease move every 2 s, a put waited out its 25 s.

**Cause.** The next holder gave a carried lock its whole time again, so each handoff was a renewal.

**Fix.** The handoff says how long the locks have left. Until the cluster has protocol 5 it cannot, and a carried lock then goes no further unless its owner renews it.

**Tests.** `TestDeadOwnersLockEndsWhileItsLeaseKeepsMoving`, `TestHandoffsDoNotRenewLocks`.
