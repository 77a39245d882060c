# 1975. A test needed a lease after it had ended the majority

**Found by** a run of CI on a machine with five times more work than cores.

**How it showed.** `TestOrdersEventOutlastsACrashOfItsNode` found a refused order recorded as one that may have taken effect.

**Cause.** By reading: that order's unknown setting is refused only after the policy is read. With two of three nodes down, that takes what is left of a lease. Once it has run out, the order is unavailable, and the event is right.

**Fix.** The test gives an order that is refused before any read, and requires that refusal.

**Test.** That test. Its failure did not repeat in 40 runs of the old one.

**Cost.** None. The product did not change.
