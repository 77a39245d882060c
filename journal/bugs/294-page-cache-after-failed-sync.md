# 294. After a failed sync, a restart trusted the page cache

**How it showed.** By reading, and then on a simulated disk that fails each sync in turn. The node stopped and started again, counted its log's last frame
towards majorities, and lost that frame with the next loss of power.

**Cause.** After a failed sync Linux keeps the new bytes in the cache and marks them clean. Recovery read the frame from there, and its own sync wrote nothing.
Names had a like fault: a process that ended between a rename or a `mkdir` and the directory's sync left a store, an identity or a member table that the next took for durable.

**Fix.** Recovery writes the last frame again before it syncs. No earlier frame needs that, since each is written only after the one before is synced.
Opening a node's directory syncs it and the store's, and `MakeDir` syncs the name of a directory that it finds.
The contents of manifests, state files, tables and side files were safe: nothing names them until their own sync has succeeded, and each try writes them whole.
A directory whose sync has failed needs only another: ext4, XFS and Btrfs shut down or turn read-only when they cannot store a name.

**Test.** `TestWhatARestartFindsAfterAFailedSyncSurvivesPowerLoss`, for the log, the engine and the state files.

**Cost.** Opening the log now writes, which takes room on a file system that copies on write. The first fix had a node exit if it started on such a disk
when it was full, as the simulator's seeds 6 and 7 showed. It now waits for room.
