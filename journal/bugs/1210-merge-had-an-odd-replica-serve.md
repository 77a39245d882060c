# 1210. A merge had an odd replica serve

**How it showed.** One of three real nodes was built to store wrong values, and `range check` found it. Beside splits and merges, 28 of 28,673 gets then returned a wrong value. None did beside lease moves, drains, stops, kills or pauses.

**Cause.** [1190](1190-odd-replica-keeps-its-lease.md) guarded handoffs and elections, but a merge also gives keys a new holder: that of the range on the left. Where its store was odd only on the right, it served those rows until it next stood aside.

**Fix.** Such a holder refuses to begin the merge, or to finish it. Stepping down after the merge would let it through, but costs a failover, and a refusal can break no other rule.

**Tests.** `TestMergeGivesAnOddReplicaNoLease`, `TestMergeIsGivenUpIfItsHolderTurnsOutOdd`.
