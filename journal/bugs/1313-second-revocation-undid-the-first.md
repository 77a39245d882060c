# 1313. A second administrator's revocation let a revoked certificate back into the blob server

**Found by** the tester of access.

**How it showed.** Two administrators each revoked a certificate, and copied their file `revoked` to the blob server. The second file lacked the first serial number, whose holder then read all rows and deleted a manifest.

**Cause.** `cert revoke` wrote only its own serial number, and the blob server went by its latest file alone.

**Fix.** `cert revoke` and `cert revoked` write the cluster's whole list, and the former exits 4 if it cannot. That still leaves two copies that arrive in the wrong order, so the blob server also stores each serial number that it has seen.

**What failed.** At first it read the file only for a caller, so a tester's two copies between backups still undid one. It now reads it every second. Two copies within one second, or while it is stopped, still left only the later one.
No server can know what a file held before it was overwritten, so the manual's step now appends the list. `TestSecurityProceduresUnderLoad` runs it with two lists and a stopped server.

**Test.** `TestEachAdministratorsFileHasAllRevocations`, `TestBlobServerForgetsNoRevocationWhenItGetsAnOlderList`.

**Cost.** A blob server's directory has one more folder, `.certs`.
