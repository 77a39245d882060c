package main

var importBugs = []bug{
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
