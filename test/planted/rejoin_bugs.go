package main

const (
	rejoinState   = "internal/ranges/command/rejoin.go"
	rejoinHolder  = "internal/ranges/holder/rejoin.go"
	givesUp       = "TestOldPrimaryGivesUpItsLastWritesForGood"
	keepsIndexes  = "TestRejoinKeepsTheIndexesThatWereWhole"
	refusesRejoin = "TestRejoinRefusesWhatItCannotProve"
	besideRestore = "TestRejoinGoesOnBesideARestoreThatTheFenceHoldsUp"
	keepsShared   = "TestFencedPrimaryKeepsTheSharedTimeAndReadsNoFullBackup"
)

var rejoinBugs = []bug{
	{
		"S14", "an old primary rejoins with no proof of its history",
		[]edit{{rejoinState, "return s.HasWitnessed(end, keys) })", "return true })"}},
		"./test/sim", refusesRejoin,
	},
	{
		"S14", "a primary rejoins its drilled standby",
		[]edit{{"internal/jobs/backup/leave.go", "GetMode() == api.PromoteStandbyRequest_DRILL", "GetMode() < 0"}},
		"./test/sim", refusesRejoin,
	},
	{
		"S14", "a fenced primary lets the shared time go",
		[]edit{{"internal/node/server/recovery.go", "needed = needed.From(at)", "_ = at"}},
		"./test/sim", keepsShared,
	},
	{
		"S14", "an old primary reads its successor's full backup",
		[]edit{{"internal/jobs/backup/witness.go", "now = draft.Start\n", "_ = now\n"}},
		"./test/sim", keepsShared,
	},
	{
		"S14", "the only primary rejoins a backup that its standby has left",
		[]edit{{"internal/jobs/restore/standby_shared.go", "newest, 0); err != nil {", "newest, 0); false {"}},
		"./test/sim", "TestOnlyPrimaryDoesNotRejoinItsStandbysOldBackup",
	},
	{
		"S14", "an old primary rejoins the backup of a successor that was given up",
		[]edit{{"internal/jobs/restore/standby_shared.go", "link.GetOwnFrom()); err != nil {", "link.GetOwnFrom()); false {"}},
		"./test/sim", "TestOnlyPrimaryDoesNotRejoinTheBackupOfASuccessorThatWasGivenUp",
	},
	{
		"S15", "a rejoin waits for a restore that waits for writes",
		[]edit{{"internal/jobs/restore/standby_rejoin.go", "== phaseAwaitsWrites", "== phaseAwaitsWrites && false"}},
		"./test/sim", besideRestore,
	},
	{
		"X6", "an old primary keeps the outcomes that its restore had yet to delete",
		[]edit{{"internal/jobs/restore/ownids_stopped.go", "err != nil || replaced == 0", "err != nil || replaced >= 0"}},
		"./test/sim", besideRestore,
	},
	{
		"S15", "a purge schedule outlives a rejoin",
		[]edit{{"internal/jobs/importer/schedule.go", "max(lostUntil, became)", "min(lostUntil, became)"}},
		"./test/sim", "TestPurgeScheduleFromBeforeARejoinDeletesNothing",
	},
	{
		"S15", "a rejoin gives up writes that came after the saving",
		[]edit{{"internal/jobs/restore/standby_rejoin.go", " || !fence.StillStopped(p, s.rejoin)", ""}},
		"./test/sim", refusesRejoin,
	},
	{
		"S15", "a rejoin leaves the versions after the shared time",
		[]edit{{rejoinHolder, "case s.GetGivingUp():\n\t\treturn verdict{}", "case s.GetGivingUp():\n\t\treturn h.stepTaken(c)"}},
		"./test/sim", givesUp,
	},
	{
		"S15", "an import that was staged before the shared time comes back",
		[]edit{{rejoinState, "imp.Timestamp > at {", "imp.Opened > at {"}},
		"./test/sim", givesUp,
	},
	{
		"S15", "a late step of a rejoin erases the chain's versions",
		[]edit{{rejoinHolder, "return h.stepTaken(c) // Later versions are the chain's.", "return verdict{}"}},
		"./test/sim", givesUp,
	},
	{
		"S15", "a time that was given up is read with the chain's rows",
		[]edit{{rejoinState, "EmptyUntil: readUntil,", "EmptyUntil: at,"}},
		"./test/sim", givesUp,
	},
	{
		"S15", "a transaction that was given up counts as committed",
		[]edit{{"internal/ranges/command/forfeit.go", "if s.gaveUp(stored.Timestamp) {", "if false {"}},
		"./test/sim", givesUp,
	},
	{
		"N6", "rows that a rejoin brings back lack their swept entries",
		[]edit{{"internal/jobs/index/rejoin.go", "if !v.Deleted {", "if true {"}},
		"./test/sim", givesUp,
	},
	{
		"N6", "a rejoin keeps an index that was made after the shared time",
		[]edit{{"internal/jobs/index/rejoin.go", "cmp.Or(r.MirroredFrom, r.WholeFrom) <= shared", "cmp.Or(r.MirroredFrom, r.WholeFrom) > 0"}},
		"./test/sim", keepsIndexes,
	},
	{
		"N6", "a rejoined standby's index serves lookups as if it were whole",
		[]edit{{"internal/ranges/holder/indexes.go", ", x.WholeFrom <= x.Closed:", ":"}},
		"./test/sim", keepsIndexes,
	},
}
