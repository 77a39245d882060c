# 1979. A test of the whole time sometimes surveyed a follower

**Found by** a run of CI.

**How it showed.** `TestWholeTimeIsBeforeAnImportWhoseCommitMayBeLost` got an earlier whole time than it expects. On starved cores that repeated in 9 of about 3,500 runs.

**Cause.** The scene gives the leases to the first node, since a follower's whole time is earlier, and then stops the third. In all four traced runs the second node held the lease after all. The first had all four writes, but a stored commit index from before them.

**Fix.** The scene gives the leases to the first node again once the third has stopped. All of 4,380 runs then passed.

**Test.** That test.

**Cost.** None. The product did not change.

**Not traced.** A commit index should go with the next entries, so a follower's should trail by one write, and here it trailed by four. An earlier whole time is still whole, but gives up more.
