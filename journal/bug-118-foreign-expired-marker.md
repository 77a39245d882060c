# Bug 118: another backup's `expired` marker hid a chain

Found by an independent tester of the backups.

**Seen as** "intact" from `verify --expect` while a chain's times were `not_covered`, after another backup's files had been copied into the folder. The next expiry deleted the chain's manifests.

**Cause.** A marker counted by its name alone.

**Fix.** While a marked chain still has files, its marker must name one of their jobs. Otherwise readers and restores pass over it, and `verify` and expiries fail and name it.
That holds for the markers of both releases. One for a damaged chain says so, and is compared by its cluster, since its lost manifests may be put back.

**Left.** Markers are not signed. Someone who can write to the storage can still make an older chain pass for expired. That costs its times, and changes no answer.

**Test.** `TestAnotherBackupsMarkerHidesNoChain`.
