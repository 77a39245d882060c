# K58. The load's last read of the feed excuses one refusal

**Found by** a reading of the [changed tests](test-changes.md). **It is unchanged.**

**What passes.** The needless refusal of [bug 271](271-feed-refused-for-disks-lost-in-turn.md), if it names two disks or more and the run lost them all. The feed then goes on from a bare time, and is checked whole.

**Why it stays.** That bug is open, and a random run meets it only now and then. Without the excuse, such runs would fail at random. It should go with the bug.

**Tests.** `TestPositionResumesAfterOneOldDiskAndAnotherLostMomentsLater` makes the strict check in a fixed scene, and is expected to fail. `TestLoadExcusesOnlyARefusalForDisksThatWereLost` bounds the excuse.
