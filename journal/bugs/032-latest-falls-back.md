# Bug 32: `latest` fell back in silence

Found by review.

**Seen as** a restore of `latest` that gave the end of a full backup, when the chain before had had a later link and lost its manifest.

**Cause.** Only the highest chain's damage was looked at.

**Fix.** `Catalog.CutShort` refuses `latest` unless each damaged chain is known to end before the latest trusted link. Each link names how far the chain
before had come, which is that knowledge. Chains of the first two releases name nothing, and count as left once their successor has gone on.

**Test.** `TestLatestDoesNotFallBackWhenTheOlderChainHadTheLastLink`.
