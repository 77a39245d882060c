# 214. A few wrong clocks can leave a time in the future if their nodes ask no others

**Open.** It is what the fixes of [211](211-stale-table-of-members.md) and [213](213-a-minority-outvoted-a-sample.md) leave, and was found by reading them.

**How it shows.** Three nodes of seven share ranges with no other, and their clocks are 2 h ahead for some seconds. After the next restart their ranges wait for that time, if either holds:
- The cluster is still at version 3, during an upgrade. `6de72b7` cannot be asked for the time, so there are no witnesses.
- None of the three knows of the other four as they start, since all have lost `data/members`. Tables that all date from before the cluster grew would do the same.

**Why it stays.** To count the old release's nodes as silent would stop the first upgraded node at its start. A store with no table could wait for the cluster's own, but that is in a range, which is served only once the time is agreed.

**Keeping the size elsewhere** was worked out, and not built. The liveness note could hold the count of members, and a store would take those that its table lacks as silent, as in bug 211.
But a witness is counted out by name, after a minute or an hour. A bare count would never fall if those members are gone for good, so each later start would wait as long as it had been down.
With names and addresses it is a second table of members, with its own rules for removals. That is a risk to every start, against three lost files and three wrong clocks at once.

**Tests.** `TestThreeClocksAheadOfSevenLeaveNothingBehindDuringAnUpgrade` and `TestThreeClocksAheadOfSevenLeaveNothingBehindThoughNoneHasATableOfMembers` are expected to fail. The first passes at version 4, and the second if only one table is lost.
