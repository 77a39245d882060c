# 2111. In a locked bucket, an expiry reported files deleted that were not, and hid locked times

**Seen** in MinIO with a compliance lock of seven years. `backup expire` said "deleted 11 files", the bucket kept every byte, and the locked times could no longer be read.

**Cause.** In a bucket with versions, a deletion that names no version always succeeds: it adds a marker that hides the file, locked or not. Expiry took success for deletion, and waited for a refusal that never comes.
Its own marker, or a base, would have hidden the times even if no file had gone.

**Fix.** Upkeep asks before it gives anything up. A time is locked while a manifest that gives it is. Such a chain stays whole, a base goes only before the first locked link, and links stay beside the joined link that replaces them.
Any other locked file is skipped. What is only hidden is counted as `hidden_objects`. A schedule starts no expiry for what is locked.

| Choice | Why |
|---|---|
| Go by manifests, not by each object | Under a bucket's default retention, a link's objects and all earlier links are unlocked first, and the link still needs them |
| A lock ends by the `Date` of the server's reply | The first try used the node's steady time, which is zero in its first hour. Against MinIO, a lock that had ended was then reported as one |
| Delete no version | Versions are the owner's guard against a wrong deletion, and that right should not be in a node's credentials. A lifecycle rule frees the space |
| Ask `?retention` and `?legal-hold`, not an object's headers | Without the right to read them, S3 leaves the headers out, and a lock would pass for none. The calls fail instead |
| Ask the bucket first | One without versions costs one request for each 1,000 files, and one without locks two. Only a locked one costs two for each file that would go |
| Where the bucket's settings may not be read, read one byte of each file | Its answer shows whether it has a version, so credentials with four rights keep working in a plain bucket |
| A failed job's own cleanup asks nothing | No time needed its objects, and backups would need more rights |

**Left.** Times that an earlier release has hidden stay hidden until their delete markers and the chain's file in `expired/` are removed. So do those that a node of that release expires during an upgrade.

**Tests.** `TestExpiryKeepsAChainWhileAnyOfItsTimesIsLocked`, `TestBaseReplacesOnlyTheLinksBeforeTheFirstLockedOne`, `TestLockedLinksStayBesideTheirJoinedLink`, `TestLockThatMayNotBeReadIsNeverTakenForNone`. MinIO was run by hand.
