# Bug 27: a narrow chain passed for a wide one that lacked its first manifest

Found by review.

**Seen as** a restore without a span that gave one prefix, and an expiry that deleted the wide chain.

**Cause.** A chain's keys were those of its last trusted link, so one with no trusted link had none.

**Fix.** A chain's keys are those of every manifest that can be read, and those that a later chain or the cluster names. If nothing says, they may be any.

**Test.** `TestNarrowChainDoesNotPassForAWideOneThatLacksItsFirstManifest`.
