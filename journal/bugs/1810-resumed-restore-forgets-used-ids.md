# 1810. A repeat applied twice after a restore of some keys went on from an expired chain

**Found by** a reading of the fix for bug 1330, and then staged.

**How it showed.** An expiry gave a chain up just as a restore of one prefix pinned it, and the restore's node crashed. The next owner finished the restore, and a repeat of a transaction in it applied again.

**Cause.** A restore plans in two places: from the links that all readers see, and from a pin that it inherits. Only the first looked for the own IDs that had been used.

**Fix.** Both end in one function, `completePlan`.

**Test.** `TestRestoreThatGoesOnFromAnExpiredChainRefusesItsUsedIDs`.

**Cost.** None.
