# 214. A few wrong clocks can leave a time in the future if their nodes ask no others

It is what the fixes of [211](211-stale-table-of-members.md) and [213](213-a-minority-outvoted-a-sample.md) leave, and was found by reading them.

**How it shows.** Three nodes of seven share ranges with no other, and their clocks are 2 h ahead for some seconds. After the next restart their ranges wait for that time, if either holds:
- The cluster is still at version 3, during an upgrade. `6de72b7` cannot be asked for the time, so there are no witnesses.
- None of the three knows of the other four as they start, since all have lost `data/members`. Tables that all date from before the cluster grew would do the same.

**Fix.** The first case went with protocol 3. For the second, each store keeps a *roster* in its log: the table of members, without their runs, as of the last join, move, new life or removal.
A store that loses its log is lost whole, so the members cannot be lost alone. At a start the roster is merged like old gossip, so it needs no rules of its own for removals. `recover` reads it if the file is gone.
A store of an earlier release has none until its cluster is at version 5.

| Weighed | Why not |
|---|---|
| The count of members, in the liveness note | A witness is counted out by name. A bare count would never fall if those members are gone for good |
| The whole table in the log, and no file | It is saved every 5 s, and is read where the log cannot be: to find the cluster of a damaged store, and before a migration |
| Calling a store damaged if the file is missing | Three lost hints would cost three sound replicas |
| Waiting for the cluster's table of nodes | That is in a range, which is served only once the time is agreed |

**Tests.** `TestThreeClocksAheadOfSevenLeaveNothingBehindThoughNoneHasATableOfMembers` fails without the roster. `TestThreeClocksAheadOfSevenLeaveNothingBehindDuringAnUpgrade` has the first case.
