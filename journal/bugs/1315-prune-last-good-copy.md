# 1315. A compaction deleted the last good copy of 64 links

**Found by** the tester of upkeep.

**How it showed.** A bit of a joined link flipped, and `backup verify` noted that. An hour after the join, a compaction deleted the sound originals.

**Cause.** It only added up the sizes of the joined link's objects, and did not look at notes.

**Fix.** Compactions and expiries ask one prover (B9). It reads the replacement back, reads the chain's manifests and notes again, and fails on any damage. Other chains are still shortened.

**Cost.** Each joined link is read once more.

**Not done.** The compaction does not withdraw the damaged link by itself. A rival may have begun to delete the originals, and the two would then remove both copies. The manual has the step.

**Tests.** `TestLinksThatWereJoinedStayWhileTheirChainIsDamaged`.
