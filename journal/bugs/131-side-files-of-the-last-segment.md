# 131. The log's last segment kept an aborted import's room

**How it showed.** Found by CI, once the tests of bulk work ran under the race detector again. After a restore was refused on disks of 500 MiB,
`TestRestoreThatDoesNotFitIsRefused` sometimes could not import 10 MB within a minute: 3 runs of 6 on a busy machine.

**Cause.** The engine had dropped the aborted rows' tables, but the log still had them as side files, up to 32 MiB. Side files go with their segment, and the last segment is never cut.
Only more writes would have ended it, and those were refused for lack of that room. The stuck disks held 326 to 330 MiB where 304 were needed, and new data may take 333.

**Fix.** With under 256 MiB free, a cut first begins a new segment if the only one has side files, and none has come for 3 s. It does not with 64 MiB or less free, since both segments exist for a moment.
No format changes.

**Cost.** On such a disk, a follower that is over 3 s behind the end of an import needs a copy. It already did whenever a segment filled there.

**Test.** `TestShortDiskGetsBackTheLastSegmentsSideFiles`.
