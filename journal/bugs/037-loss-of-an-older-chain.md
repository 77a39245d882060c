# Bug 37: the loss of an older chain passed `verify --expect` and `status`

Found by review.

**Seen as** "intact" for a URL whose first chain was gone, or lacked its last link.

**Cause.** Link 0 named nothing before it, and the cluster remembered only the newest link.

**Fix.** Each manifest names the last link of the chain before, in the new field `earlier`. A chain so named must have that link or have expired.
`verify` thus follows all chains back. The cluster's record has the same, and `status` asks the storage for the last links of the newest chain and of the one before.

Chains of the first two releases name nothing, and that was first taken to be the end of it. But each took the next number, and an expired chain's marker stays.
So a chain whose predecessor has neither files nor a marker shows the loss. Unless a later link names its keys, they may be any. Taking them for its successor's let a narrow chain expire a wide one that was only away.

**Cost.** Such a chain that was deleted by hand is damage until an expiry gives it up, which takes a later chain of all keys. Until then a restore from chains of fewer must name its span. While its successor has only link 0, `latest` is refused, since the lost chain may have gone on for longer.
If only its last links are gone, with all files that name them, it is a shorter chain in every bit, and `backup windows` shows the gap. `TestLossOfAChainsEndIsNoticedWithoutItsCluster` is expected to fail.

**Tests.** `TestLossOfAnOlderChainsLinksIsNoticed`, `TestLossOfTheChainBeforeAReleasedOneIsNoticed`, `TestNarrowReleasedChainLetsNoMissingOneExpire`.
