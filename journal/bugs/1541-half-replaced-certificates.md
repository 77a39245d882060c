# 1541. A Python follower ended for good while its certificate was being replaced

**Found by** a tester of the clients' certificates and feeds.

**How it showed.** The key was copied in before the certificate, and the follower raised `invalid`.

**Cause.** Files that could not be used were a final failure.

**Fix.** Once a thin client has been made, such files make the nodes `unavailable`.

**Tests.** `TestCallWaitsOutHalfReplacedFiles`.
