# 149. Read errors that passed left stores damaged for good

**How it showed.** Found by an independent trial of the core. After half a second of I/O errors on all three disks every row could be read, but no lease could move and the cluster never turned healthy.
The same errors as two nodes started left those waiting for new lives, which were rightly refused, so no range was served.

**Cause.** One failed read marked the store until its next start. A damaged store goes only once a sound node serves its ranges, and there was none.

**Fix.** The node remembers where reads have failed, and reads there again each time before it asks to give up its store. If all succeed, damage that was only failed reads is forgotten.
A wrong checksum never is. A store that could not start for failed reads is tried again in the same way while it waits for its next life, which [bug 136](136-bad-sector-at-a-start.md) had made necessary.
A new store that cannot be read waits, or it would go through one life after another.

**What would not have worked.** Restarting the store to clear the mark. That puts its replicas in doubt, and so can stop ranges that were being served.
It is done only if the removal of a replica or the taking of a copy was cut short.

**Cost.** Errors that last until the node is cleared to go, which may take under a second, still cost it a rebuild.

**Tests.** `TestReadErrorsThatPassLeaveNoNodeDamaged`, `TestStoresThatCouldNotBeReadAtTheirStartRunOnceTheyCan`; the simulator fails all reads on any number of nodes.
