# Bug 176: after all disks were put back, an aborted import committed if backup storage was down

Found by reading the manual's caveats, and shown with a cancelled restore.

**Cause.** The fix of [bug 144](144-lost-abort.md) took a URL that could not be read within 10 s for one that lacks the abort. Storage may well come up later than the nodes.

**Fix.** The job fails then, and names the URL. That is only if the adopting node has started since the job began: one that has run for longer shows that not all disks were put back.
Waiting for the storage was weighed, but ranges that have promised would hold their keys back meanwhile.

An independent trial of that fix found two more ways:

| The job committed though | Now |
|---|---|
| The storage answered, but was empty or had a damaged manifest | Damage, and the lack of the link that the cluster published, count as a URL that cannot be read |
| The import was cancelled while it read its input, and so had no entry for a link to list | Every import that ends gets one, but for dry runs and those that fail on their input before they stage a row |

**Cost.** An import or a restore that a restarted node adopts fails while any URL that the cluster backs up to cannot be read, or its newest chain is damaged. `backup release` ends that for one that is gone.

**Tests.** `TestJobWhoseCancelWasLostDoesNotCommit`, `TestImportCancelledBeforeItStagedARowStaysCancelled`.
