# K17. A cursor passes a loss if every disk that went back is gone without a record

**Found by** a reading of the journal: see bug [215](215-feed-position-moments-after-a-copy.md).

**How it shows.** All three disks of a range are put back, and hand it on while the cluster's own tables are down. All three then die, and all other nodes lose what gossip told them meanwhile. A cursor from the lost history resumes.

**Why the feed cannot notice.** Leave the putting back out, and keep the rest: the three hand the range on and die. Nothing is lost then, and the cursor must resume.
The cursor, the tables and the lists of members are the same in both cases, and the three stores that the cursor names can answer in neither.
Only the range's own log differs. To hold a cursor against that, it would have to name a position for each range, which does not fit in 4 KB.

To refuse every cursor that names two stores which are gone would end consumers after ordinary replacements, to guard against six faults of one range's disks at once.

A backup does notice, since its link records lie in the range's log (B10).

**Tests.** `TestPositionIsRefusedThoughNobodyRemembersTheDisksThatWentBack` shows the assumption. `TestPositionIsRefusedThoughOnlyOneOfTheDisksThatWentBackLeftARow` shows that one record is enough.
