# K38. A standby that loses a majority does not go on

**Open.** Found by a reading of the journal: see bugs [1004](1004-standby-read-blamed-the-clocks.md) and [1011](1011-recovery-of-a-standby-never-ended.md).

**How it shows.** After `recover`, a standby applies no further link, and its scans may fail. If the loss comes during its promotion, before any survivor has seen that end, the promotion may never finish.

**Cause.** A recovered range may lack versions that it had taken, so it refuses the job's next step (S7). The job cannot load some ranges again.

**Why it stays.** No answer is wrong, and the backup has all that such a cluster had: start a new standby, or restore. A fix would need a stretch for each range, in place of one for the cluster. It was not tried.

**Test.** `TestRecoveredStandbyGoesOnFollowing` is expected to fail.
