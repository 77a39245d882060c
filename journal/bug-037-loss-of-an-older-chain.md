# Bug 37: the loss of an older chain passed `verify --expect` and `status`

Found by the review of `backups` before this round.

**Seen as** "intact" for a URL whose first chain was gone, or lacked its last link.

**Cause.** Link 0 named nothing before it, and the cluster remembered only the newest link.

**Fix.** Each manifest names the last link of the chain before, in the new field `earlier`. A chain so named must have that link or have expired.
`verify` thus follows all chains back. The cluster's record has the same, and `status` asks the storage for the last links of the newest chain and of the one before.

**Left.** Chains that the first two releases began name nothing, so the loss of a whole chain before those cannot be seen. That is a known issue: `TestLossOfTheChainBeforeAReleasedOneIsNoticed` is expected to fail.

**Test.** `TestLossOfAnOlderChainsLinksIsNoticed`.
