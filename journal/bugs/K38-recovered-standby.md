# K38. A standby that loses a majority did not go on

**Found by** a reading of the journal: see bugs [1004](1004-standby-read-blamed-the-clocks.md) and [1011](1011-recovery-of-a-standby-never-ended.md).

**How it showed.** After `recover`, a standby applied no further link, and its scans could fail.

**Cause.** A recovered range may lack versions that it had taken, so it refused the job's next step (S7). The job could not go back.

**Fix.** A range has every version up to the time that it shows, since those lie earlier in its log. So after such a refusal the job goes back to the earliest time that any range shows, and applies the links from there again.
Ranges that are ahead pass over what they have. The job's steps say when it went back, and a range accepts them if that was after its loss. No promotion is decided unless all ranges show the applied time.

A tester broke the first version three ways. A promotion was decided before the job had gone back, or by a job that was itself behind, and never ended. And the job was refused its own read of keys that had been added late.

**Cost.** A promotion asks every range once more. Those links are read again for all keys. If they have expired, the standby stops and says so.

**Open.** A range that lost all replicas, or its first load, has no time to go on from. And ranges that have begun a promotion take no more versions, so a loss in the middle of one can still leave it unfinished.
Both need a load for some ranges alone, which was not tried. No answer is wrong, and the backup has all the rows.

**Tests.** `TestRecoveredStandbyGoesOnFollowing`, `TestRecoveredStandbyIsPromotedOnlyOnceItHasAddedKeysAgain`. `TestStandbyThatLostAWholeRangeGoesOnFollowing` is expected to fail.
