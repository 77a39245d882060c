package main

const importerTests = "./internal/jobs/importer"

const abortedRowsTest = "TestOldLinksNeverReplayAnAbortedImportsRows"

// These are failures that bite at scale. Each guard against aborted rows is removed by itself.
var (
	restoreIgnoresStatuses = bug{
		"B7", "a restore does not consult the import status table",
		[]edit{{"internal/backups/chain/statuses.go", "cmp.Or(l[i].Committed, hlc.Max)", "cmp.Or(l[i].Committed, e.Timestamp)"}},
		"./internal/jobs/restore", abortedRowsTest + "/the_status_table_alone",
	}
	restoreIgnoresIntroductions = bug{
		"B7", "a restore reads links from before a span's introduction",
		[]edit{{"internal/backups/chain/plan.go", "if len(l.Introduced) > 0 {", "if false {"}},
		"./internal/jobs/restore", abortedRowsTest + "/introduction_alone",
	}
	rowLostBesideTombstones = bug{
		"B2", "an export page that holds nothing ends the export",
		[]edit{{"internal/storage/mvcc/export.go", "if done > 0 && x.full() {\n", "if done > 0 && x.full() {\nif len(x.page.Block) == 0 { return }\n"}},
		"./internal/storage/mvcc", "TestLiveRowIsNeverLostBesideTombstones",
	}
)

var importBugs = []bug{
	restoreIgnoresStatuses,
	restoreIgnoresIntroductions,
	rowLostBesideTombstones,
	{
		"I11", "an import's deletion is taken for a dormant row",
		[]edit{{"internal/base/rows/rows.go", "e.Deleted && !e.Deletes()", "e.Deleted"}},
		importerTests, "TestDeletionsHeedNoRuleForExistingKeys",
	},
	{
		"I11", "a purge deletes a row that was written after it had found it",
		[]edit{{"internal/ranges/holder/reconcile.go", " || contest.Written > imp.UnchangedSince", ""}},
		importerTests, "TestPurgeSparesRowsThatAreNewOrWrittenMeanwhile",
	},
	{
		"I11", "scans pass over purged rows from before the purge's commit",
		[]edit{{"internal/storage/mvcc/walk.go", "c.Deleted && by.outcomes.visible(&c.Entry, by.at) != 0", "c.Deleted && c.Timestamp <= by.at"}},
		importerTests, "TestLargePurgeBesideWritesIsExactAtEveryTime",
	},
	{
		"I12", "keys are not checked again once their rows are ingested",
		[]edit{{"internal/ranges/holder/unchanged.go", "lastJudged(imp), written)", "lastJudged(imp), nil)"}},
		importerTests, "TestUnchangedSinceKeepsLaterWrites",
	},
	{
		"I13", "a span that is being replaced takes writes",
		[]edit{{"internal/ranges/holder/evaluate.go", "(*command.Import).Excludes", "(*command.Import).Reserves"}},
		importerTests, "TestReplacingLeavesASpanWithTheInputsRowsAlone",
	},
	{
		"I11", "exports leave out the deletions of imports",
		[]edit{{"internal/storage/mvcc/export.go", "v.Attributes &^= rows.DeletesFlag", "if v.Deletes() { return }"}},
		"./test/sim", "TestPurgesAndReplacementsOutliveTheirNodesAndRestoreExactly",
	},
	{
		"T4", "a scheduled purge believes clocks that have just jumped",
		[]edit{{"internal/jobs/importer/schedule.go", "min(now, s.cfg.DB.Router().SteadyFor(age, seen.Since))", "now"}},
		"./test/sim", "TestScheduledPurgesGoOnlyByTimeThatHasLasted",
	},
	{
		"I1", "a split drops an import's fence",
		[]edit{{"internal/ranges/command/imports.go", "len(imp.Spans) == 0 && imp.Phase != Import_FENCED", "len(imp.Spans) == 0 || imp.Phase == Import_FENCED"}},
		storeTests, "TestFenceFollowsSplitsAndLeases",
	},
	{
		"I7", "a retired import can be decided again",
		[]edit{{"internal/jobs/job/retire.go", "err != nil || refusal == nil", "err != nil || refusal != nil"}},
		"./internal/jobs/restore", "TestRetiredImportsLeaveTheTablesAndChangeNoRestore",
	},
	{
		"I2", "reads do not wait for a promised import",
		[]edit{{"internal/ranges/command/imports.go", "imp.Phase == Import_PROMISED && imp.Timestamp <= ts", "ts == 0"}},
		storeTests, "TestImportAppearsAtItsCommitTimestamp",
	},
	{
		"B5", "a clear does not stamp its span",
		[]edit{{"internal/ranges/holder/sweep.go", "imp.Stamp(page, cmd.Timestamp)", ""}},
		storeTests, "TestAbortClearsRowsAndIntroducesTheirSpan",
	},
	{
		"I4", "a row stays beneath a version that was written over it",
		[]edit{{"internal/ranges/holder/reconcile.go", " || !dormant && contest.Shown > row.Timestamp", ""}},
		storeTests, "TestImportedRowsRiseAboveWhatWasWrittenMeanwhile",
	},
	{
		"I4", "a row that was skipped at first stays skipped",
		[]edit{{"internal/ranges/holder/reconcile.go", "row.WithDormant(dormant)", "row.WithDormant(row.Dormant() || dormant)"}},
		storeTests, "TestSkipGoesByWhatIsLiveAtTheCommit",
	},
	{
		"X16", "a divided part is resolved before its pieces",
		[]edit{{"internal/ranges/holder/divide.go", " || in.PiecesWritten {", " || !in.Resolving {"}},
		storeTests, "TestDividedPartIsNotResolvedBeforeItsPieces",
	},
	{
		"I14", "an import goes ahead of a part that has its keys",
		[]edit{{"internal/ranges/holder/stranded.go", "touches(in.Part, covered)", "touches(in.Part, covered[:0])"}},
		storeTests, "TestImportWaitsForAStrandedPartOfItsKeys",
	},
	{
		"I14", "an import that has gone ahead grows over a part's keys",
		[]edit{{"internal/ranges/holder/imports.go", "h.mayGrow(imp, r.span); v.stops()", "h.mayGrow(imp, r.span); false"}},
		storeTests, "TestImportThatWentAheadKeepsOffThePartsKeys",
	},
	{
		"I14", "an import that has gone ahead leaves its position to a part",
		[]edit{{"internal/ranges/holder/stranded.go", "\tif imp.IsAhead() {", "\tif false {"}},
		storeTests, "TestImportDoesNotWaitForAPartOfOtherKeys",
	},
	{
		"I4", "a promise does not wait for earlier parts",
		[]edit{{"internal/ranges/holder/reconcile.go", "h.drained(imp); v.stops()", "h.drained(imp); false"}},
		storeTests, "TestFailNoticesAKeyThatIsWrittenAtTheLastMoment",
	},
	{
		"I4", "another import's commit counts from its timestamp, not from when the range learnt of it",
		[]edit{{"internal/ranges/command/imports.go", "imp.Learnt > ts", "s.Committed(imp.Id) > ts"}},
		storeTests, "TestImportNoticesAnotherThatCommitsMeanwhile",
	},
	{
		"I4", "collection removes an undecided row that lies beneath a version",
		[]edit{{"internal/storage/mvcc/collect.go", "case found && !outcomes.hides(&c.Entry):", "case found:"}},
		storeTests, "TestCollectionLosesNoUndecidedRow",
	},
	{
		"I4", "a commit looks only for changes, although they may have been collected",
		[]edit{{"internal/ranges/holder/reconcile.go", "since < state.Oldest", "false"}},
		storeTests, "TestCollectionLosesNoUndecidedRow",
	},
	{
		"I2", "writes do not wait for a promised import",
		[]edit{{"internal/ranges/holder/promised.go", "spans = append(spans, span.Key(w.Key))", "_ = w"}},
		storeTests, "TestPromiseHoldsOnlyRequestsThatTouchItsRows",
	},
	{
		"I1", "an import keeps a position at which a part has committed",
		[]edit{{"internal/ranges/holder/part.go", "h.state.Occupant(req.Timestamp); imp != nil", "h.state.Occupant(req.Timestamp); false"}},
		storeTests, "TestImportNeverOverwritesAPartThatCommitsAtItsPosition",
	},
	{
		"B4", "an export's time filter skips the rows of an import that began before the link",
		[]edit{{"internal/ranges/holder/export.go", "r.state.StoredAbove(export.Start)", "export.Start"}},
		storeTests, "TestLinkHoldsAnImportsRowsOnlyIfItHoldsTheCommit",
	},
	{
		"B4", "a range in which only an import committed counts as idle",
		[]edit{{"internal/ranges/holder/export.go", "!r.state.LearntSince(export.Start)", "true"}},
		storeTests, "TestLinkHoldsAnImportsRowsOnlyIfItHoldsTheCommit",
	},
	{
		"I10", "a scan goes on from the next stored key after a page that its client has cut",
		[]edit{{"internal/client/kv/scan.go", "if c.long || len(resp.Rows) != c.mostRows() {", "if true {"}},
		restoreTests, "TestScanWhosePageIsCutJustBeforeARestore",
	},
	{
		"I10", "a get keeps a time that a restore has overtaken",
		[]edit{{"internal/ranges/holder/track.go", "h.state.RestoresAbove(c.timestamp)", "false"}},
		"./internal/ranges/store", "TestGetThatIsOvertakenByARestore",
	},
	{
		"I10", "a later page does not wait for a restore that voted after its time",
		[]edit{{"internal/ranges/holder/track.go", "h.awaitsImportsUpTo(c.Request, r.span, until)", "until"}},
		"./internal/ranges/store", "TestReadThatBeganDuringARestore",
	},
	{
		"I10", "a transaction's get passes over a restore that has committed since it began",
		[]edit{{"internal/ranges/holder/answerable.go", "return req.InTxn || ", "return "}},
		"./internal/ranges/store", "TestReadThatBeganDuringARestore",
	},
	{
		"I10", "a page that its node has cut says nothing beyond its last row",
		[]edit{{"internal/ranges/holder/answerable.go", " || scan.Long", ""}},
		restoreTests, "TestScanWhosePageIsCutJustBeforeARestore",
	},
}
