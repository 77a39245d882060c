# 1614. A backup of some keys found a loss only for their ranges

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** All disks were put back, and a backup of one prefix found that. In another range, a feed from a bare time of the lost history and a commit on a read from it both passed.

**Cause.** The news travelled with a link's record, which only the ranges of the backup's keys get.

**Fix.** The backup tells all ranges of users' keys, in a step that records no link (S11).

**Cost.** The one backup that finds a loss waits for every range. If it fails there, it publishes nothing, and the next finds the loss again.

**Not chosen.** Gossip would make no backup wait, but a range could take a lost time after the backup had returned.

**Test.** `TestLossThatABackupFoundHoldsForKeysOutsideIt`.
