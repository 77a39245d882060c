# Bug 38: audits and feeds passed over lost history

Found by the reviews of `operator` and `backups` before this round.

| Seen as | Cause | Fix |
|---|---|---|
| `backup imports` called an import `aborted` whose rows a restore brought back | The newest chain's word replaced the others' | No commit is dropped from the list. The later outcome is `lost` |
| `backup history` left out the versions of an earlier window, with exit code 0 | It stopped at the gap in silence | It ends with `not_covered`, and names the time to ask for |
| A feed resumed across `recover` | Exports and idle stores ignored the time of the recovery | A range refuses a feed that starts before it |

**Cost.** A range does not know when its loss began, so it also refuses feeds of periods well before the recovery. Ranges that merge with it inherit that.
`backup changes` still has those periods.

**Test.** `TestAuditsAndFeedsDoNotPassOverARecovery`.
