# 2302. A primary passed for dead if its first three nodes could not reach the storage

**How it showed.** By reading, and then in the simulator. Backups go on without nodes that cannot reach the storage, but only the three with the lowest numbers looked for a standby's word. With those denied, a standby took over from a live primary of five nodes, which never saw the fence.

**Fix.** The third looker is each of the other nodes in turn, for a second. The calls to the storage are as many as before. If only a few of many nodes reach it, the answer can still come too late, and the fence is seen at the turn of one of those.

**Test.** `TestPrimaryIsHeardThoughItsFirstNodesCannotReachTheStorage`.
