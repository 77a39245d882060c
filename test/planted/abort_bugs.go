package main

// A stop of all nodes is also one of the voters of the cluster's own tables, so either guard alone ends the import.
var tablesNeverStop = edit{"internal/jobs/job/upsince.go", "if since <= at {", "if since != 0 {"}

// These let an aborted import commit, or end one that nobody aborted.
var abortBugs = []bug{
	{
		"I9", "an undecided import goes on in another run",
		[]edit{{"internal/jobs/job/past.go", "return began == r.ID", "return true"}, tablesNeverStop},
		restoreTests, "TestAbortOutlastsAllDisksBeingPutBack/with_no_backup",
	},
	{
		"I9", "an import that an old node began goes on in any run",
		[]edit{{"internal/jobs/job/past.go", "return record.GetJob().GetCreated() > r.Began", "return true"}, tablesNeverStop},
		restoreTests, "TestAbortOutlastsAllDisksBeingPutBack/of_an_old_node",
	},
	{
		"I9", "a decision that only one disk had counts in another run",
		[]edit{{"internal/jobs/ingest/ruling.go", "e.otherRun && !e.confirmed", "e.otherRun && !e.decided"}},
		restoreTests, "TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook/all_disks",
	},
	{
		"I9", "an order from another run begins its job anew",
		[]edit{{"internal/jobs/job/order.go", "len(given) > 0 &&", "len(given) > 1 &&"}},
		restoreTests, "TestOrderThatIsSentAgainBeginsNoAbortedImportAnew",
	},
	{
		"I9", "a node without the cluster's own tables carries an import past a stop of all that have them",
		[]edit{tablesNeverStop},
		restoreTests, "TestHeldImportEndsWithAStopOfAllNodesButASpare",
	},
	{
		"I8", "a commit that a range shows is taken back in another run",
		[]edit{{"internal/jobs/ingest/ruling.go", "case e.ranges.shown != 0:", "case false:"}},
		"./internal/jobs/ingest", "TestRulings",
	},
	{
		"T4", "a jump of the clocks ends a hold",
		[]edit{{"internal/jobs/job/owner.go", "min(now, steady(cmp.Or(time.Duration(c.HeldFor), api.ImportsHeldFor)))", "max(now, steady(cmp.Or(time.Duration(c.HeldFor), api.ImportsHeldFor)))"}},
		"./internal/jobs/job", "TestJumpOfTheClocksEndsNoHoldAndTakesNoSoleCopy",
	},
}
