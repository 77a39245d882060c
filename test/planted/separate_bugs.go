package main

// separateBugs are those of the runs in which undecided imports wait.
var separateBugs = []bug{
	{
		"I1", "an abort leaves the rows that have moved out of their run",
		[]edit{{"internal/storage/mvcc/bulk.go", "\tif !page.Search {\n", "\tif page.Search {\nreturn nil\n} else {\n"}},
		versionTests, "TestAnAbortLeavesNoRowWhereverItLies",
	},
	{
		"I1", "a follower keeps a run whose rows the holder has listed",
		[]edit{{"internal/storage/mvcc/bulk.go", "if outcomes.hidesAll(importID) {", "if outcomes.hidesAll(importID) && page.Search {"}},
		versionTests, "TestAnAbortLeavesNoRowWhereverItLies",
	},
	{
		"I3", "clearing the skipped rows of a committed import drops its run",
		[]edit{{"internal/storage/mvcc/bulk.go", "if outcomes.hidesAll(importID) {", "if true {"}},
		versionTests, "TestClearingACommittedImportKeepsItsSeparateRows",
	},
	{
		"I3", "a get answers from the cache after an import has committed",
		[]edit{{"internal/storage/mvcc/read.go", "e.releaseCommitted(outcomes)", ""}},
		versionTests, "TestReadsPayNothingForSeparateRowsAndSeeThemAtTheCommit",
	},
	{
		"I3", "a reader that is behind a commit fills the cache",
		[]edit{{"internal/storage/lsm/separate.go", "!owner.Shown() && hidden(owner.ID)", "hidden(owner.ID)"}},
		treeTests, "TestViewPassesOverNoRunWhoseReleaseHasBegun",
	},
	{
		"I6", "a cached row outlasts the import that deleted it",
		[]edit{{"internal/storage/mvcc/collect.go", "e.releaseCommitted(outcomes)", ""}},
		versionTests, "TestACachedRowDoesNotOutlastAnImportThatNoGetSawCommit",
	},
	{
		"R2", "a drop is durable before the fence is",
		[]edit{{"internal/storage/lsm/separate.go", "until++", "until = 0"}},
		treeTests, "TestADropIsDurableWithTheBatchesBeforeIt",
	},
	{
		"R2", "a merge forgets an erasure whose row a crash would bring back",
		[]edit{{"internal/storage/lsm/separate.go", "append(inUse(t.runs[i:]), t.leaving...)", "inUse(t.runs[i:])"}},
		treeTests, "TestADropIsDurableWithTheBatchesBeforeIt",
	},
	{
		"R2", "a table goes beneath an entry that it must outrank",
		[]edit{{"internal/storage/lsm/separate.go", "it.Close() == nil && !clash", "it.Close() == nil"}},
		treeTests, "TestATableStaysOutOfASeparateRunIfItMustOutrankAnEntry",
	},
	{
		"U3", "an import has a separate run while the last release may come back",
		[]edit{{"internal/ranges/holder/imports.go", "(h.env.Has == nil || h.env.Has(protocol.SeparateRuns))", "protocol.SeparateRuns > 0"}},
		"./internal/node/server", "TestImportsHaveSeparateRunsOnlyOnceTheUpgradeIsFinished",
	},
}
