# 4252. A full backup takes a wrong replica's rows

**Found by** an independent tester. It is open.

**How it showed.** Bug 4001 removed rows from one replica of three, which held the lease. A full backup lacked 4,000 committed rows. `status`, `verify` and the restore all succeeded, and only `range check` found the replica odd.

**Cause.** A link is exported and fingerprinted from the holder alone, so every later check compares it with itself.

**Considered.** Neither was built.

| Way | Why not yet |
|---|---|
| Run `range check` over the scope before publishing | One node walks the ranges in turn, and three replicas read everything, so a large backup would take many times as long. It fails while a replica is absent, and a backup must not. It also compares the replicas at another moment than the export, between which the wrong one may be replaced |
| Have a follower sum up each exported page | This is the fix. The export must name its applied index and period, a follower must give the pack's fingerprint for just those, and a difference must become a finding and a new export. That is a new message between nodes, doubles what a full backup reads, and needs a rule for ranges with no current follower |

**Test.** `TestFullBackupHasNoRowThatOnlyTheHolderHas` is expected to fail.
