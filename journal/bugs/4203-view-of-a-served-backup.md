# 4203. A `View` at `backup serve` failed with a false conflict

**Found by** an independent tester.

**How it showed.** The view's snapshot expired while it ran. It ended after one run with "the backup has got a new link".

**Cause.** Before it runs again, a transaction asks whether its new time is covered, by a refresh from that time to itself. The server refused every refresh.

**Fix.** It answers such a refresh as it would a read of those keys at that time, without reading any.

**Test.** `TestViewOfAServedBackupRunsAgainOnceItsSnapshotHasExpired`.
