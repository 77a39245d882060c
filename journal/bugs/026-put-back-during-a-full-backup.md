# Bug 26: disks put back to during a full backup went unnoticed

Found by review.

**Seen as** a covered time that changed its state. The old chain had a link with commits that the cluster then lost. The new chain
went on over the same times with the other history, and readers preferred it.

**Cause.** A link proved only its own parent.

**Fix.** An incremental also asks the ranges for the record of any other chain that ends after it starts. If one lacks it, a new chain starts after
both. Each backup now reads the manifests of the chain before too, and the first after a full backup may take a second round to the ranges.

**Test.** `TestDisksPutBackToDuringAFullBackupLeaveTheOldChainItsTimes`.

**A sibling** was suspected from the code: a full backup after disks were put back, while a manifest of the lost history was away, covered that link's times anew.
It now asks for the record of the last link that is known, trusted or not. If nobody knows where a lost link ends, the new chain starts at its own end. That leaves a gap also where
nothing was lost, as when the URL had been released. `TestFullBackupAfterDisksArePutBackLeavesLinksThatAreAwayTheirTimes`.
