# 4080: A joined link was never locked, and a default retention barred locking

**Found** by an independent tester. A link that was joined after its chain's last backup had no lock, though readers take it for the locked ones. And `--lock 365d` was refused, for lack of rights, by a bucket whose default is 90 days in governance mode.

**Cause.** Only a backup locked, and only its own chain. A schedule's trial lock of an hour would have shortened the default. That was only half of it: MinIO refuses even a longer lock, if it changes the mode, unless the request asks to bypass governance.

**Fix.** Each compaction locks what the noted chains have unlocked, until their dates, even if it fails. A lock in governance mode is replaced by that request, and never by a shorter one. A longer one is told from a lack of rights, and the trial or the joined link is then locked for all of `--lock`. If that is shorter than the default, the schedule is refused with that reason: going beyond it could not be undone.

**Test.** `TestCompactionLocksItsJoinedLinksUntilTheirChainsDate`, `TestScheduleMayLockForAsLongAsTheBucketsDefaultRetention` and `TestLockReplacesOneInGovernanceModeAndNeverShortensIt`.

**Cost.** Under such a default a file takes three requests to lock, and nodes need `s3:BypassGovernanceRetention`. Amazon's S3 was not tried. A compaction reads a locked URL's manifests once more. The dates are in the schedule's row, for three chains, so a join after `backup schedule remove` is not locked.
