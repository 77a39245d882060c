# 1900. A seal whose maker had no lease left could not be lifted

**Found by** the tester of [K1](K1-copy-beside-its-original.md)'s fix, which caused it.

**How it showed.** A node was sealed out, the lease moved, and the keepers restarted. One party then died as that node returned, and the range waited for the dead one.

**Cause.** A keeper that has restarted lifts nothing, so the parties end a seal once it is replaced. But only a later seal that the same store's holder had offered counted as that.

**Fix.** A maker takes on a renewed seal at once, with or without a lease. A party that is asked to end a seal has its own duty lifted too. A seal of earlier runs is replaced by either party's.

**Cost.** One more call for each seal that is replaced.

**Test.** `TestKeepersThatRestartedLetAStoreBackInAfterTheLeasesHaveMoved`.
