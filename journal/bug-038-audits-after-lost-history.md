# Bug 38: audits and feeds passed over lost history

Found by the reviews of `operator` and `backups` before this round.

| Seen as | Cause | Fix |
|---|---|---|
| `backup imports` called an import `aborted` whose rows a restore brought back | The newest chain's word replaced the others' | No commit is dropped from the list. The later outcome is `lost` |
| `backup history` left out the versions of an earlier window, with exit code 0 | It stopped at the gap in silence | It ends with `not_covered`, and names the time to ask for |
| A feed resumed across `recover` | Exports and idle stores ignored the time of the recovery | A range refuses a feed that starts before it |
| A feed resumed across disks that were all put back | A position has no proof of its history | Stores keep their outages, and a position at which all were down is refused (F3) |

**Cost.** A range does not know when its loss began, so it also refuses feeds of periods well before the recovery. Ranges that merge with it inherit that.
`backup changes` still has those periods.

A time that somebody chose may lie in an honest outage, so only one with digits below the millisecond counts as a position. A feed's start costs one more request.

**Limits.** F3 does not see that only some nodes' disks were put back, nor a position within the ceiling's two seconds after a copy of running disks. A record of each range's
own outages would see the first, but a follower's position often lies in one range's failover, so it was not built.

**Tests.** `TestAuditsAndFeedsDoNotPassOverARecovery`, `TestFeedIsToldThatAllDisksWerePutBack`.
`TestLossOfSomeRangesDisksIsTold` shows the first limit, and that of bug 31, and is expected to fail.
