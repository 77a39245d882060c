# K33, K42. A crash beside an absent node, in a split or before any seal

**Found by** a reading of the seals' limits, and by recorded runs in which a write waited 8 s.

**How it showed.** One node of a range was stopped, and another crashed while the range split. The new half waited for the stopped one.

**Cause.** A new range got a seal only once it had a holder, and two replicas out of doubt.

**Fix.** A replica that applies a split passes on the seal that it relies on, if the split's entry came after it began to. The duty and the farewell bind whole stores, so the absent one has had no part in the new range.
An earlier split gets none: the other two may have used that range before this replica knew of it.

**Cost.** None. Each replica decides by itself, so it needs nothing of an older node.

**Tests.** `TestBothHalvesServeAfterACrashInASplitBesideAStoppedStore`, `TestRangeThatSplitOffBeforeASealDoesNotInheritIt`, and [the search](../decisions/search.md).

## The waits that stay

C stays up, B falls silent, and A returns from a crash. There is no seal, since B died while A was down or in doubt (K42), or A crashed seconds after B died.

In another history, C's links to A and B failed at just those two moments. A's disk was copied at the first. A and B took a write, both crashed, and A started from the copy. A's disk, and all that C or any other node has heard, are the same.
So whatever serves in the first history loses that write in the second. `TestOldDiskBesideAnAbsenteeMakesNoMajority` stages such a loss, and fails if a vote in doubt counts.

That leaves the moments after B has met the new run of A, but before it has vouched for each replica. Only faster vouching would shorten those.

A seal with one keeper would be safe, and spare a cluster of four the wait. It was not built: that keeper's death would then keep a returning node out.

Keys of other ranges wait with their transaction, since only the waiting range can know whether it has committed.
