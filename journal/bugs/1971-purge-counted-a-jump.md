# 1971. After a jump of the nodes' clocks, `purge --before -3h` deleted new rows

**Found by** the tester of the operator's tools. The fix of [1816](1816-purge-by-the-commands-clock.md) caused it.

**How it showed.** The running nodes' clocks jumped four hours ahead. Fifteen seconds later that purge deleted a row of that age, and `backup expire --before -3h` a chain.

**Cause.** The duration counted back from the cluster's plain time. Schedules leave jumps out, but no client knew of them.

**Fix.** A node's list of members has the jumps, and `Ago` leaves them out, for `--before` and `--unchanged-since`. Those also require the duration to have passed by the command's own clock. That covers a jump while no node ran, and nodes of the last release.

**What failed.** At first `revert` and `restore` left jumps out too. The tester of the fix showed that they then went back too far: after a jump that was taken back, and in another cluster's backup. Too early a time is safe only for the others.

**Test.** `TestJumpOfTheClustersClockCountsInNoAge`, `TestClusterWhoseClockIsAheadPurgesNoNewRows`.

**Cost.** One more request. A purge from a machine whose clock is behind deletes less.
