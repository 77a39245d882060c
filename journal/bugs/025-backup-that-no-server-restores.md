# Bug 25: a backup succeeded that no server could restore

Found by review.

| Cause | Fix | Test |
|---|---|---|
| The URL led the nodes to different servers | The node that writes a manifest first lists its objects and compares their size. So for bases, merged and joined links | `TestBackupFailsIfItsNodesReachDifferentServers` |
| A proxy answered a write with an empty 200 | The end of an object is read back if the answer had no ETag | `TestAProxysEmptyAnswerIsNoStoredObject`, `TestWriteWhoseAnswerHasNoETagIsReadBack` |
| A proxy's page passed for an object | HTML that is sent as such is no answer | `TestRestoreWaitsOutAProxysMaintenancePage` |
| `blob serve` stored through a symbolic link, and did not list through it | It lists through links, and passes over loops | `TestObjectsBehindASymbolicLinkAreListed` |

To require an ETag would have been simpler, but the released blob servers send none. The new one does.

**Cost.** One more listing of each link's objects. With a released blob server, one small read for each write.
