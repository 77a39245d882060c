# 1410. One old disk stops a cluster of two until `recover` (open)

**Found by** the tester of disks.

**How it showed.** One of two nodes started from an old disk, and was found out. The other had every write, but nothing was served, and `node abandon` was refused. `recover --keep-partial` brought all writes back.

**Cause.** A store that is found out never runs again, and it was half of each range's voters. Its node's next life needs a majority of the cluster's own tables.

**Why it is open.** Either the old store must catch up in place, or one voter of two must go on alone. Each changes the rules for old disks, so it waits for an exhaustive search of the real code. Neither was built.

**Test.** `TestRangeOfTwoVotersOutlivesAnOldDisk` is expected to fail.
