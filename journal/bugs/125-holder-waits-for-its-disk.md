# 125. A holder that waited for its disk in bulk work kept its lease

**How it showed.** With one node's engine read-only, a range that it held took no write during an import, an abort or a merge. During the import `status` was healthy. Found by an independent trial of the fixes of bugs 14 and 15.

**Cause.** Such an entry waits for the disk, and all later ones for it, so the lease could not be handed on. A failed ingest was no flush, and so no fault.

**Fix.** A write that is being repeated is a fault of the disk, and a leader steps down while its entry waits for one. Letting all the node's leases lapse, as in bug 14, was rejected: two full disks would then stop ranges that need no room.

**Test.** `TestHolderThatWaitsForItsDiskInBulkWorkLeavesItsRange`.

**Cost.** If all three replicas wait so, the range serves no reads either. An ingest whose write hangs, and does not fail, is not noticed.
