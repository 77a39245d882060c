# 387. A split beside two damaged followers left half a range unserved

**How it showed.** Both followers of a range had a bad block, and it split while they waited for copies. Its right half served nothing for 100 s, at a low `repair_rate`.

**Cause.** By reading: a follower that cannot apply an entry goes on acknowledging. So the split committed, but only the holder made the new range, which then needed a copy for its majority.

**Fix.** A split waits while the voters that are not being sent a copy are no majority. One that is proposed in the moment before a follower asks can still wait for a copy.

**Test.** `TestASplitWaitsOnlyWhileAMajorityAwaitsCopies`.
