# Bug 118: another backup's `expired` marker hid a chain

Found by an independent trial of the backups.

**Seen as** "intact" from `verify --expect` while a chain's times were `not_covered`, after another backup's files had been copied into the folder. The next expiry deleted the chain's manifests.

**Cause.** A marker counted by its name alone.

**Fix.** A marker names its chain's cluster and the end of its full backup. While the chain's first manifest is there, the two must agree. Otherwise readers and restores pass
over the marker, and `verify` and expiries fail and name it. Markers of the two releases are compared by their jobs.

**On the way.** Comparing all markers by their jobs blamed a true one, when links that had been away during the expiry were put back. The model test of chains found that.

**Left.** Markers are not signed. Someone who can write to the storage can still make an older chain pass for expired. That costs its times, and changes no answer.

**Test.** `TestAnotherBackupsMarkerHidesNoChain`.
