# Bug 112: a chain brought back outcomes that a restore had ended

**Seen as** a repeat that was acknowledged and not applied, in a cluster restored to a time just after an earlier restore in place.
Found by an independent trial of the backups, aimed at the fix of bug 30.

**Cause.** That fix hid the later outcomes only in the holder. Their rows stay until the job deletes them, and a link copies them.

**Fix.** A link's list of imports marks a restore that replaced the outcomes. A restore leaves out those from before the last such commit. That costs nothing.

Links that `6de72b7` wrote list restores, and do not say which were of all keys. So in a chain that is not signed, a restore of the last two days counts as one unless the rows show otherwise:

| The chain has | Which a restore of all keys rules out, since it |
|---|---|
| A user's row from before the commit, and live at it | Needs a target with no live rows |
| The first of the older outcomes, still live an hour or more later | Deletes those in order, right after its commit |

Otherwise the older outcomes are left out, and `txn status` says `unknown` up to that commit (X7). Taking every unmarked restore for one of all keys
was weighed. It would drop a day's outcomes after each `--into-prefix`.

**Cost.** After a restore of some keys into a cluster with no live rows, a chain that ends within the hour loses those outcomes, and says so. Planning from such a chain reads the outcomes once more, and
users' rows up to the first older one.

**Tests.** `TestChainBringsBackNoOutcomeThatARestoreHadEnded`, and `released_links_test.go` in `internal/jobs/restore`.
