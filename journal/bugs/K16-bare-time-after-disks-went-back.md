# K16. A feed from a bare time went on after all disks were put back

**Found by** a reading of the changes to tests.

**How it showed.** A consumer that keeps only its resolved time resumed with no error, and kept rows that the cluster had lost. Release `72cf4eef` refused that.

**Cause.** Cursors replaced the records by which the cluster judged bare times. Even after a backup had found the loss, only the chain knew of it.

**Fix.** **In part.** A backup that finds a link's history lost records that in its ranges. They then refuse earlier bare times, and writes that rest on reads at them (S11). A cursor is still judged by its own proof.

**Cost.** After such a backup, earlier changes can be listed only from a cursor, such as that of `scan --as-of T --with-cursor`. It needs protocol 6.

**Open.** Until then, and if no link lay in the lost history, a bare time passes. To the cluster, disks that were put back look like a power cut, after which the same time is a good start.
The old guard had each feed write a receipt for each position, which [cursors ended on purpose](../decisions/cursors.md). Bringing that back was not tried.

**Tests.** `TestBareTimeIsRefusedOnceABackupHasFoundTheLoss`. `TestBareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss` is expected to fail.
