# 1974. An aborted import committed, since the URL with its abort was not asked

**Found by** the tester of the fixes of [1972](1972-expiry-forgot-an-abort.md) and K5.

**How it showed.** An import was aborted, and all disks were put back. It then committed if its URL was released, or if the URL's first backup had been running when the disks were copied. Beside one node of the last release, an abort also succeeded while the storage was down.

**Cause.** Only URLs with a finished backup got a marker, or were asked for one, and only at the commit. An old node drops the request to see the marker, and its answer counted as a yes.

**Fix.** One function names the URLs for both. A first backup counts once it has begun to write, and URLs that a job or a schedule merely names are asked too. `backup release` first cancels the jobs whose abort the URL has. The client passes over old nodes' answers.

**Test.** `TestReleaseOfAURLForgetsNoAbort`, `TestAbortDuringAURLsFirstBackupOutlastsTheDisks`, `TestNodeOfAnEarlierReleaseConfirmsNoAbort`.

**Cost.** A release of a URL that is gone takes 2.5 s if jobs are unfinished, and an abort takes 3 s longer if all nodes are old.

**Left.** A release forgets a URL that cannot be read within that time, as it is meant to. The last release's client, or a cluster in which no new node answers within 3 s, reports an abort without the check, as that release documents.

Both are open, and no fix was tried. `TestReleaseOfAnUnreadableURLForgetsNoAbort` is expected to fail. The old client's case has no test.
