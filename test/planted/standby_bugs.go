package main

const (
	standbyHolder = "internal/ranges/holder/standby.go"
	standbyReads  = "TestStandbyReadsItsPastRefusesWritesAndKnowsCallersIDs"
	standbyHalf   = "TestPromotionLeavesNoHalfOfALinkAndNoUndecidedImport"
	standbyStops  = "TestStandbyStopsAtDamageAndGoesOnThroughExpiries"
	standbyLoss   = "TestPromotedStandbyTrustsNoTimeThatItLeftWithThePrimary"
	standbyFaults = "TestStandbyShowsOnlyThePrimarysStatesUnderFaults"
)

var standbyBugs = []bug{
	{
		"S1", "a standby takes a write",
		[]edit{{standbyHolder, "return req.Commit != nil || ", "return "}},
		"./test/sim", standbyReads,
	},
	{
		"S1", "a cluster with deleted rows becomes a standby",
		[]edit{{standbyHolder, "err = errNotEmpty", "_ = errNotEmpty"}},
		"./test/sim", "TestOnlyAnEmptyClusterBecomesAStandby",
	},
	{
		"S2", "a standby serves a time that it has not applied",
		[]edit{{"internal/ranges/command/standby.go", "ts <= s.Complete || s.Phase == Standby_RELEASED", "true"}},
		"./test/sim", standbyReads,
	},
	{
		"S2", "a standby's present is its clock",
		[]edit{{standbyHolder, "r.at = max(h.standby.Shown, 1)", "r.at = h.env.Clock.Now()"}},
		"./test/sim", standbyFaults,
	},
	{
		"S2", "now is the standby's clock if its ranges are slow",
		[]edit{{"internal/node/kvservice/kvservice.go", "err != nil || resp.Standby", "err != nil"}},
		"./test/sim", standbyReads,
	},
	{
		"S2", "a standby leaves half of a wide link for a narrow one",
		[]edit{{"internal/backups/chain/follow.go", "chain.holding(f.touched())", "chain.holding(f.Scope)"}},
		"./test/sim", "TestStandbyLeavesNoHalfOfAWiderLinkForANarrowOne",
	},
	{
		"S3", "a late block changes a standby's past",
		[]edit{{standbyHolder, "case v.Timestamp <= complete:", "case false:"}},
		"./test/sim", "TestStandbyGoesByIntroductions",
	},
	{
		"S3", "a standby leaves out deletions",
		[]edit{{"internal/backups/archive/versions.go", "e.Timestamp > since)", "e.Timestamp > since && !e.Deleted)"}},
		"./test/sim", standbyFaults,
	},
	{
		"S3", "a standby's table holds a deletion as a row",
		[]edit{{"internal/storage/mvcc/mirror_table.go", "v.Value, v.Deleted, v.Author", "v.Value, false, v.Author"}},
		"./internal/storage/mvcc", "TestMirrorTableStoresWhatMirrorDoes",
	},
	{
		"S4", "an introduction is laid over the standby's rows",
		[]edit{{"internal/jobs/restore/standby_unit.go", "!yield(rows.Entry{Key: row.Key, Timestamp: at, Deleted: true}, nil)", "false"}},
		"./test/sim", "TestStandbyGoesByIntroductions",
	},
	{
		"S4", "a standby keeps the outcomes that a restore has ended",
		[]edit{{"internal/backups/chain/follow.go", "anew = Union(anew, span.Set{keys.Txns})", "anew = Union(anew, span.Set{})"}},
		"./test/sim", "TestStandbyEndsTheOutcomesThatARestoreOfThePrimaryEnds",
	},
	{
		"S5", "a promotion keeps half of a link",
		[]edit{{standbyHolder, "err != nil || len(names) == 0", "true"}},
		"./test/sim", standbyHalf,
	},
	{
		"S5", "scans still pass over the rows that half of a link had deleted",
		[]edit{{"internal/storage/mvcc/mirror.go", "e.dead.forget(s)", ""}},
		"./internal/storage/mvcc", "TestRewindBringsBackWhatWasCachedAsNewerOrDeleted",
	},
	{
		"S5", "a late step removes the promoted cluster's own writes",
		[]edit{{standbyHolder, "return h.stepTaken(c) // Later versions are the cluster's own.", ""}},
		"./test/sim", standbyHalf,
	},
	{
		"X7", "a promoted standby calls a lost commit not committed",
		[]edit{{standbyHolder, "noteRestore(state, ts)", ""}},
		"./test/sim", standbyReads,
	},
	{
		"S6", "compactions go by the oldest time from before the standby began",
		[]edit{{standbyHolder, ", Flush: state.Oldest < h.state.Oldest", ""}},
		storeTests, "TestStandbyKeepsHistory",
	},
	{
		"S6", "a standby collects the time that it shows",
		[]edit{{"internal/ranges/holder/collect.go", "oldest = min(oldest, h.standby.Shown)", "_ = h.standby"}},
		"./test/sim", standbyStops,
	},
	{
		"S6", "an expiry takes a later chain that a standby has yet to read",
		[]edit{{"internal/backups/archive/pin.go", " || from.onward && from.Chain < number", ""}},
		"./test/sim", standbyStops,
	},
	{
		"S7", "a standby follows a chain over a gap",
		[]edit{
			{"internal/backups/chain/follow.go", "l.Start <= f.At && f.At < l.End", "f.At < l.End"},
			{"internal/backups/chain/follow.go", "case c.CheckPosition(f.At, l.End, 0) != nil:", "case false:"},
		},
		"./test/sim", "TestStandbyStopsWhereThePrimaryLostHistory",
	},
	{
		"S8", "a promoted standby trusts reads from the period that it lacks",
		[]edit{{"internal/ranges/command/eras.go", "WhileEmpty, LeftWithPrimary, Unmirrored}", "WhileEmpty, Unmirrored}"}},
		"./test/sim", standbyLoss,
	},
	{
		"S8", "a promoted standby is read as of a time that it lacks",
		[]edit{{"internal/ranges/command/eras.go", "{WhileEmpty, LeftWithPrimary,", "{WhileEmpty,"}},
		"./test/sim", standbyLoss,
	},
	{
		"S8", "a promoted standby gives out a time that it takes for the primary's",
		[]edit{{standbyHolder, "case step.OwnFrom > now:", "case false:"}, {standbyHolder, "Timestamp: step.OwnFrom, ", ""}},
		"./test/sim", "TestStandbysOwnTimesStayGoodThroughItsPromotion",
	},
	{
		"S8", "a promoted standby's backup covers the times that it left with the primary",
		[]edit{{"internal/jobs/backup/witness.go", "resp.Oldest, resp.OwnFrom)", "resp.Oldest)"}},
		"./test/sim", "TestPromotedStandbysBackupCoversNoTimeThatItLeftWithThePrimary",
	},
	{
		"S9", "a recovery trusts the floor of a range that missed the promotion",
		[]edit{{"internal/node/rescue/standby.go", "return r.Standby.Complete", "return r.Floor"}},
		"./internal/node/rescue", "TestWholeTimeIsBeforeTheLinksThatASurvivorMissed",
	},
	{
		"X7", "a whole recovery keeps restored rows whose outcomes are lost",
		[]edit{{"internal/node/rescue/restored.go", "p.lowerWhole(at - 1)", ""}},
		"./internal/node/rescue", "TestRepeatOfARestoredCommitWhoseOutcomeIsLostAppliesOnce",
	},
	{
		"X1", "a recovered range trusts a read from before its recovery",
		[]edit{{"internal/ranges/holder/evaluate.go", "return e.unfit", "return nil"}},
		"./internal/node/rescue", "TestRecoveredRangeTrustsNoEarlierRead",
	},
	{
		"I12", "an import takes keys for unchanged whose writes were lost",
		[]edit{{"internal/ranges/holder/eras.go", "return imp.UnchangedSince", "return 0"}},
		"./internal/node/rescue", "TestRecoveredRangeTrustsNoEarlierRead",
	},
}
