# 4241: An expiry deleted the only state that had all keys

**Found** by an independent tester. A chain of all keys expired in favour of two chains that each had half. No restore of all keys was left.

**Cause.** `Catalog.Heirs` let several chains share a chain's keys, but a plan reads one chain.

**Fix.** A chain expires only in favour of one that has all its keys, and that is the one which is read back.

**Test.** `TestChainExpiresOnlyInFavourOfOneThatHasAllItsKeys`.

**Cost.** Such a chain takes space until a full backup of all its keys follows.
