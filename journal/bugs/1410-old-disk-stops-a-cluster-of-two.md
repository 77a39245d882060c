# 1410. One old disk stops a cluster of two until `recover` (open)

**Found by** the tester of disks.

**How it showed.** One of two nodes started from an old disk, and was found out. The other had every write, but nothing was served, and `node abandon` was refused. `recover --keep-partial` brought all writes back.

**Cause.** A store that is found out never runs again, and it was half of each range's voters. Its node's next life needs a majority of the cluster's own tables.

**Why it is open.** It is not shown that no fix exists.

| Way | What stands against it |
|---|---|
| The old disk is not refused, and catches up in doubt | Tried, by leaving out the check of positions. [The search](../decisions/search.md) lost a write: a copy from when it was the only voter elects itself. Keeping the check only for such copies would leave a cluster that has grown stopped as before |
| The sound voter goes on alone once the other is given up | It has every acknowledged write, so this may be safe. But it must commit without a majority, until a change of voters has ended. And two nodes that were each told to abandon the other would both serve. Not built |

**Test.** `TestRangeOfTwoVotersOutlivesAnOldDisk` is expected to fail.
