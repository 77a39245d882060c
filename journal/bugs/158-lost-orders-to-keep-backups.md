# Bug 158: after `recover`, orders that had been taken back deleted backups

**Seen as** an expiry that had been cancelled and ran on, and a schedule that came back with its earlier, shorter `--keep`. An independent review of the tools suspected it after bug 144.

**Cause.** Both orders lay in the cluster's own tables, and what took them back lay in the history that was lost.

**Fix.** An expiry that was running at the loss fails. A schedule that was set before it keeps all times until it is set again, and `status` has a note.

**Cost.** Every recovery of those tables stops scheduled expiries until the operator acts. Each look at a schedule with `--keep` asks one more range.

**Limit.** When all disks are put back, nothing tells the cluster. The `history` setting can come back shorter too. A node deletes by neither in its first hour, unless they are shorter than that.

**Tests.** `lostkeep_test.go` in `internal/jobs/restore`.
