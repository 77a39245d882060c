# Bug 38: audits and feeds passed over lost history

Found by review.

| Seen as | Cause | Fix |
|---|---|---|
| `backup imports` called an import `aborted` whose rows a restore brought back | The newest chain's word replaced the others' | No commit is dropped from the list. The later outcome is `lost` |
| `backup history` left out the versions of an earlier window, with exit code 0 | It stopped at the gap in silence | It ends with `not_covered`, and names the time to ask for |
| A feed resumed across `recover` | Exports and idle stores ignored the time of the recovery | A range refuses a feed that starts before it |
| A feed resumed across disks that were all put back | A position has no proof of its history | Stores keep their outages, and a position at which all were down is refused (F3) |
| A feed resumed, and a missed import stayed `succeeded`, after only the disks of some ranges were put back. Also found by two independent trials | Only stores that share ranges compared positions, and those had gone back together | Gossip carries the positions too. A range with no voter that went on counts as recovered (F4) |

**Cost.** A range does not know when its loss began, so it also refuses feeds of periods well before the recovery. Ranges that merge with it inherit that.
`backup changes` still has those periods.

A time that somebody chose may lie in an honest outage, so only one with digits below the millisecond counts as a position. A feed's start costs one more request.

A member's record grows by about 70 bytes, and the table is saved every 5 s in place of every minute. A range that later moves onto three stores that were put back
also refuses feeds from before then.

**Why F3 stays.** If all disks go back, no node remembers. One mechanism for both cases would be a proof in the position, and these were weighed:

| Option | Why not |
|---|---|
| Each range records its own outages | Other ranges give timestamps meanwhile, so honest starts lie in them: a scan's, a commit's, and the positions of released clients |
| That, for positions that a feed marks in their low bits, and gives only once the stores have durably passed them | It is exact, but only for those. Scans' and backups' times would still need F3, and every `resolved` line would wait for a sync |
| The position holds a hash of the versions before it | A consumer may resume with another span |

**Moments after a copy.** A disk that is copied while it runs has a bound 2.3 s ahead, so F3 takes a position before then for one from before a power cut. F4 needs the later position to have
reached another node, which takes up to 2 s, and to be saved there if that node crashes. [Bug 215](215-feed-position-moments-after-a-copy.md) closed that for a feed's own positions.

For a scan's or a commit's timestamp, and for the positions of released clients, no fix exists. Take a power cut just after such a time, with no write since the last sync, and a copy
made at that sync, with a write after it. The disks and the timestamp are the same in both, and the first must resume. That goes for a scan's timestamp that is a whole millisecond too, and a time that somebody chose.
It is in the README's known issues.

**Tests.** `TestAuditsAndFeedsDoNotPassOverARecovery`, `TestFeedIsToldThatAllDisksWerePutBack`, `TestLossOfSomeRangesDisksIsTold`, `TestFollowerIsToldOnceANodeThatRemembersIsBack`,
and `putback_test.go` in `internal/cluster/member`.
