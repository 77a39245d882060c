# K53. A test of a lost anchor failed once in 700 runs (not reproduced)

**Found by** a reading of [840](840-balance-spoils-a-tests-scene.md), which changed the scene of `TestTransactionBehindAPartWithALostAnchorKeepsNoKeysElsewhere` on a likely cause.

**Tried.** It passed 120 of 120 runs on busy cores. That is too few to rule out so rare a failure.

**Verdict.** The cause stays unproved. That failure only said that the scene had not come about: a transaction committed, with nothing in its way. No limit of the product was missed.
