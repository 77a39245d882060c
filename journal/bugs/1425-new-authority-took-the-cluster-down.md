# 1425. Replacing the authority by the manual's steps took the cluster down

**Found by** the tester of access.

**How it showed.** After step 2 at two nodes, no client could write.

**Cause.** `cert create --out` replaced that directory's `ca.crt`, and so undid step 1.

**Fix.** A directory keeps the authorities that it trusts, and gains only the signer.

**Not chosen.** Adding all that the signer's directory trusts. A renewal after step 3 would bring the old authority back.

**Test.** `TestAuthorityIsReplacedWithoutARestart`, which now takes the manual's steps. It used to rely on the overwriting.

**Cost.** `cert create --out` no longer takes an old authority out; step 3 does.
