package main

const abortedRowsTest = "TestOldLinksNeverReplayAnAbortedImportsRows"

// These are failures that bite at scale. Each guard against aborted rows is removed by itself.
var (
	restoreIgnoresLedger = bug{
		"B7", "a restore does not consult the import ledger",
		[]edit{{"internal/chain/ledger.go", "cmp.Or(l[i].Committed, hlc.Max)", "cmp.Or(l[i].Committed, e.Timestamp)"}},
		"./internal/restore", abortedRowsTest + "/the_ledger_alone",
	}
	restoreIgnoresIntroductions = bug{
		"B7", "a restore reads links from before a span's introduction",
		[]edit{{"internal/chain/plan.go", "if len(l.Introduced) > 0 {", "if false {"}},
		"./internal/restore", abortedRowsTest + "/introduction_alone",
	}
	rowLostBesideTombstones = bug{
		"B2", "an export page that holds nothing ends the export",
		[]edit{{"internal/mvcc/export.go", "if done > 0 && x.full() {\n", "if done > 0 && x.full() {\nif len(x.page.Block) == 0 { return }\n"}},
		"./internal/mvcc", "TestLiveRowIsNeverLostBesideTombstones",
	}
)

var importBugs = []bug{
	restoreIgnoresLedger,
	restoreIgnoresIntroductions,
	rowLostBesideTombstones,
	{
		"I1", "a split drops an import's fence",
		[]edit{{"internal/command/imports.go", "len(imp.Spans) == 0 && imp.Phase != Import_FENCED", "len(imp.Spans) == 0 || imp.Phase == Import_FENCED"}},
		storeTests, "TestFenceFollowsSplitsAndLeases",
	},
	{
		"I2", "reads do not wait for a promised import",
		[]edit{{"internal/command/imports.go", "imp.Phase == Import_PROMISED && imp.Timestamp <= ts", "ts == 0"}},
		storeTests, "TestImportAppearsAtItsCommitTimestamp",
	},
	{
		"B5", "a clear does not stamp its span",
		[]edit{{"internal/holder/imports.go", "imp.Cleared = ts", "_ = imp"}},
		storeTests, "TestAbortClearsRowsAndIntroducesTheirSpan",
	},
}
