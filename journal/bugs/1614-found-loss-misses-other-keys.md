# 1614. A backup of some keys finds a loss only for their ranges (open)

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** All disks were put back, and a backup of one prefix found that. In another range, a feed from a bare time of the lost history and a commit on a read from it both passed.

**Cause.** The news travels with a link's record, which only the ranges of the backup's keys get.

**Open.** No fix has been tried. Telling all ranges takes a step that records no link, and that does not make a backup wait for ranges outside it.

**Test.** `TestLossThatABackupFoundHoldsForKeysOutsideIt` is expected to fail.
