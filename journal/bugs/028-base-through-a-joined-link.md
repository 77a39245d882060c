# Bug 28: a base cut through a joined link whose originals were going

Found by review.

**Seen as** a chain that ended at its base, after an expiry and a compaction had both succeeded.

**Cause.** The expiry picked its place long before it pinned the chain. Readers ignore a joined link that reaches below a base, and the compaction, which had seen no pin, deleted its originals.

**Fix.** The expiry reads the chain again after its pin and before it publishes, and picks anew if the place was joined. The compaction reads the chain, then the pins,
then the bases, so that it sees one of the two. A base that an unfinished job has staged counts as a pin, however long that job had no owner.

**Test.** `TestBaseNeverCutsThroughAJoinedLinkWhoseOriginalsAreGoing`.
