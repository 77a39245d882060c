# 1316. An expiry deleted the sound old chain, though the new one had lost a manifest

**Found by** the tester of upkeep.

**How it showed.** Chain 2 lacked the manifest of link 1. An expiry deleted chain 1, and no time from the one to keep on could be restored.

**Cause.** It read back only the links before the damage. By reading, it also missed a manifest that went during the read, and finished an earlier expiry's deletions with no proof at all.

**Fix.** All three go through the prover of bug 1315. An expiry also gives up nothing if damage has cost the oldest time that it is to keep.

**Cost.** The chain before a damaged one stays until that is mended, or old enough to expire too.

**Tests.** `TestExpiryKeepsTheOldChainWhileTheNextHasLostAManifest`, `TestExpiryKeepsTheOldChainIfAManifestGoesWhileItReadsBack`, `TestExpiryFinishesAnEarlierOnesWorkOnlyWithANewProof`.
