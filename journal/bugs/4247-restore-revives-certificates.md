# 4247: A restore brought revoked certificates back to life

**Found** by an independent tester. A certificate that the lost cluster had revoked could write to the one that was restored from its backup.

**Cause.** Links of all keys list the revocations, but only a standby and a served backup heeded them.

**Fix.** A restore of all keys revokes what any link lists, once it has its plan and before it stores a row. Later links count too, since a revocation is for good. It is refused if a node runs with one of those certificates, which would shut the cluster out of itself. A standby now makes the same check.

**Test.** `TestRestoreOfAllKeysBringsNoRevokedCertificateBack`.

**Cost.** The revocations stay if the restore then fails or is cancelled. A restore of some keys brings none, and none from after the last link is known.
