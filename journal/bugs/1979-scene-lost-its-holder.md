# 1979. A test of the whole time sometimes surveyed a follower

**Found by** a run of CI.

**How it showed.** `TestWholeTimeIsBeforeAnImportWhoseCommitMayBeLost` got an earlier whole time than it expects. On starved cores that repeated in 9 of about 3,500 runs.

**Cause.** The scene gives the leases to the first node, since a follower's whole time is earlier, and then stops the third. In all four traced runs the second node held the lease after all. The first had all four writes, but a stored commit index from before them.
A steady leader tells followers of commits only in clumps, by design. With the lease given to the third node on purpose, the test failed in all of 12 runs, and a trace showed each write go to both logs before it was acknowledged.

**Fix.** The scene gives the leases to the first node again once the third has stopped. All of 4,380 runs then passed.

**Test.** That test.

**Cost.** None. The product did not change.
