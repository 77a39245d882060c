# Bug 5: a peer that was cut off vouched for an old disk

**Seen as** a lost write, and then replicas that answered differently. Found by review.

**Cause.** A peer that had heard a store until its last tick vouched for it alone. If it was cut off as the disk was copied, it had heard just as much.

**Fix.** There are no such witnesses any more: see [the new R6](../decisions/vouching.md), which also has the cost. Only a clean stop can name one peer to speak alone.

**Tests.** `TestOldDiskBesideAnAbsenteeMakesNoMajority`, `TestCrashBesideADeadStoreWaitsUntilThatIsAbandoned`, `TestWhoVouchesForARestart`, `TestRestartsThatNeedNoOperator`.
