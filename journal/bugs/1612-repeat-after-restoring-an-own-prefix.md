# 1612. A repeat applied twice after a cluster restored a prefix that it had lost

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** All disks were put back, or `recover --whole` went on from a stale survivor. A prefix was then restored from the cluster's own backup, and the repeat of a payment of 100 made 200.

**Cause.** [1330](1330-repeat-after-a-partial-restore.md) refused used IDs only in another cluster, and took the backup's own to have all its outcomes.

**Fix.** That exception is gone. Outcomes that the cluster has stay as they are.

**Cost.** Each restore of some keys to their own place reads the backup's used IDs, and looks them up. An ID whose outcome has lapsed since is refused for another day.

**Test.** `TestRepeatIsRefusedAfterAClusterRestoredSomeKeysThatItHadLost`.
