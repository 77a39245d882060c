# K38. A standby that loses a majority did not go on

**Found by** a reading of the journal: see bugs [1004](1004-standby-read-blamed-the-clocks.md) and [1011](1011-recovery-of-a-standby-never-ended.md).

**How it showed.** After `recover`, a standby applied no further link, and its scans could fail.

**Cause.** A recovered range may lack versions that it had taken, so it refused the job's next step (S7). The job could not go back.

**Fix.** A range has every version up to the time that it shows, since those lie earlier in its log. So after such a refusal the job goes back to the earliest time that any range shows, and applies the links from there again.
Ranges that are ahead pass over what they have. The job's steps say when it went back, and a range accepts them if that was after its loss. No promotion is decided unless all ranges show the applied time.

A tester broke the first version three ways. A promotion was decided before the job had gone back, or by a job that was itself behind, and never ended. And the job was refused its own read of keys that had been added late.

**Cost.** A promotion asks every range once more. Those links are read again for all keys. If they have expired, the standby stops and says so.

**A range with no replica left** had no time to go on from. `recover` also made it an ordinary empty range, outside the standby. It is now made as one that awaits its first load, so it refuses reads and writes.
When the job goes back, it loads such ranges alone, as of the earliest time that the others show. Their history begins there. That time must be in the chain that the standby follows, with all its keys.

**Open.** That load is refused for a range that has rows from an unfinished first load: they are of an earlier time, and those deleted since would stay.
And ranges that have begun a promotion take no more versions, so a loss in the middle of one can still leave it unfinished. No fix was tried for either. No answer is wrong, and the backup has all the rows.

**Tests.** `TestRecoveredStandbyGoesOnFollowing`, `TestRecoveredStandbyIsPromotedOnlyOnceItHasAddedKeysAgain`, `TestStandbyThatLostAWholeRangeGoesOnFollowing`.
`TestStandbyThatIsLeftWithHalfOfAFirstLoadGoesOnFollowing` is expected to fail.
So is `TestStandbyThatIsLeftWithHalfOfAPromotionGoesOnFollowing`. A lost range whose survivor missed added keys and a new chain has no test.
