# 840. A test's scene could lose a lease to balance

**How it showed.** `TestTransactionBehindAPartWithALostAnchorKeepsNoKeysElsewhere` failed once in about 700 runs, with "no part was left in its way".

**Likely cause.** The part is left only if two leases are on nodes that outlive the crash. The test checked one of them a second too early, and the other not at all after moving it.
In 7 of 416 traced runs, balance moved some lease in the last 100 ms, three times to a node that then crashed. No trace caught the failure itself.

**Fix.** The test places both leases, and checks them just before the crash. Its assertions and limits are the same.
