# 1600. A power cut emptied the list of revocations, or an authority's key

**Found by** the tester of the core, on a disk that drops unsynced writes.

**How it showed.** The power failed 10 s after `cert revoke` had exited 0. The file `revoked` then had no bytes, and the blob server let the holder read the backup.

**Cause.** Certificates, keys and that list were renamed into place with no sync.

**Fix.** Each file is synced before its rename, and its directory after it.

**Test.** `TestKeysAndRevocationsAreSyncedWithTheirDirectories`.

**Cost.** A few syncs for each command.
