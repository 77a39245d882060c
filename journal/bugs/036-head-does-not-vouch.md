# Bug 36: `verify --expect` passed while reads gave other rows

Found by review.

**Seen as** "intact", and then a value from another cluster's chain in the same folder. An added merged link, joined link or base did as well.

**Cause.** `verify` only looked for the head's hash. Files that come later state their own hashes, and readers prefer them.

**Fix.** The cluster signs every manifest of the chains that it begins from cluster version 4 on, and a head names the key. `verify --expect` requires a signature, or a hash from a proven
manifest, for all that serves up to the head's end. Compactions and expiries refuse to build on a file that the cluster has not signed.

**Not chosen.** A digest of each link's versions could check a joined link, but not a base: an incremental does not know the state that it changes.
Comparing with the originals works only for the hour for which they stay.

**Cost.** About 100 bytes a manifest, and one read of the key for each link. New heads have 128 digits, which the released programs refuse; their first 64 work there.

**Left.** Chains that the first two releases began cannot be signed after the fact. `verify` lists their later files as `unproven`. A base that `--cluster-gone` makes is not signed.

**Tests.** `TestExpectedHeadProvesWhatIsRead`, `TestHeadOfAnUnsignedChainRulesOutAnotherClustersChain`, `TestKeptHeadProvesAllThatTheClusterAddsLater`,
`TestNothingIsMadeFromAManifestThatTheClusterHasNotSigned`.
