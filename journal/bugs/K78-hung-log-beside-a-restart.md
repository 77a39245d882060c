# K78. With a log's reads hung as a follower restarted, three runs did not end (not reproduced)

**Found by** a first test for [269](269-reads-that-hang.md), whose scene was then changed.

**Tried.** `TestHolderWhoseLogHangsAsAFollowerReturnsLeavesItsRange` brings the scene back. The holder's read for the returned follower hangs, and a write must still get through. It passed 14 runs of 14, in about 12 s each.

**Not tried.** A follower that is killed. The test's follower stops, and then loses what it had not synced. One that crashes may rightly wait for the hung holder to vouch for it (R6), which was that entry's guess.
