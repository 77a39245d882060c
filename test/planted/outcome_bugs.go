package main

const restoreTests = "./internal/jobs/restore"

var outcomeBugs = []bug{
	{
		"X6", "a restore of everything leaves out the outcomes under own IDs",
		[]edit{{"internal/jobs/restore/ownids.go", "len(r.req.IntoPrefix) > 0 ||", "len(r.req.IntoPrefix) >= 0 ||"}},
		restoreTests, "TestOwnIDsComeBackAsOfTheRestoredMoment",
	},
	{
		"X7", "a recovered range answers for commits that it never got",
		[]edit{{"internal/node/rescue/share/carry.go", "m.State.LostUntil = m.Progress.Floor", ""}},
		"./internal/node/rescue", "TestRecoveredRangeCallsNoLostCommitAborted",
	},
	{
		"X6", "a whole recovery keeps an outcome whose attempt may have been barred",
		[]edit{{"internal/node/rescue/doubts.go", "p.lowerWhole(c.From.Unconfirmed - 1)", ""}},
		"./internal/node/rescue", "TestWholeTimeIsBeforeAnOutcomeThatMayNotHaveCommitted",
	},
	{
		"X7", "a partial recovery keeps an outcome whose writes may be lost",
		[]edit{{"internal/node/rescue/whole.go", "order.Doubt = p.Whole", ""}},
		"./internal/node/rescue", "TestPartialRecoveryAcknowledgesNoRepeatWhoseWritesMayBeLost",
	},
	{
		"X7", "a commit under an own ID leaves no receipt",
		[]edit{{"internal/ranges/holder/part.go", "isOwn(in.Part.Id) && len(in.Writes) > 0", "false"}},
		"./internal/node/rescue", "TestRepeatOfACommitWhoseOutcomeIsLostIsRefused",
	},
	{
		"X7", "a restore as of a time in a recovery lacks its refusals",
		[]edit{{"internal/jobs/restore/doubted.go", "command.IsDoubted(e.Value, plan.AsOf)", "command.IsDoubted(e.Value, 0)"}},
		"./internal/node/rescue", "TestGoingBackIntoARecoveryKeepsItsRefusals",
	},
	{
		"X7", "a second recovery reverts the refusals of the first",
		[]edit{{"internal/node/rewind/revert.go", "command.IsDoubted(is[i].Value, r.record.To)", "command.IsDoubted(is[i].Value, 0)"}},
		"./internal/node/rescue", "TestGoingBackIntoARecoveryKeepsItsRefusals",
	},
	{
		"R20", "a recovered node serves clients while it reverts",
		[]edit{{"internal/node/kvservice/service.go", "s.may(serving.OpenStreams); err != nil {", "s.may(serving.OpenStreams); false {"}},
		"./internal/node/rescue", "TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd",
	},
	{
		"R20", "a recovered node reverts although others have gone on with another choice",
		[]edit{{"internal/node/rewind/gate.go", "r.written <= order.Stopped", "r.written <= order.Stopped || r.To != order.To"}},
		"./internal/node/rescue", "TestLateNodeWithAnotherChoiceRevertsNothingThatWasServed",
	},
	{
		"I6", "an import is forgotten while its rows still need its outcome",
		[]edit{{"internal/ranges/holder/collect.go", "return len(imp.Spans) == 0 && max(", "return max("}},
		storeTests, "TestRangeForgetsPastImportsAndKeepsTheirRows",
	},
	{
		"F1", "a range counts as idle although an import has committed in it",
		[]edit{{"internal/ranges/holder/idle.go", " || h.state.LearntSince(since)", ""}},
		storeTests, "TestKeysAreNotIdleInThePeriodOfAnImportsCommit",
	},
	{
		"F1", "idle keys are not tracked as read",
		[]edit{{"internal/ranges/holder/idle.go", "r, v := h.pick(c, now, until, 0);", "r, v := h.begin(c.Request, until), (verdict{});"}},
		storeTests, "TestKeysWithAPreparedWriteAreNotIdle",
	},
	{
		"F4", "a range whose disks were put back does not count as recovered",
		[]edit{{"internal/ranges/holder/events.go", "unrecorded := c.recordLoss()", "unrecorded := false"}},
		"./internal/jobs/restore", "TestLossIsToldHoweverOftenTheStoresHaveStarted",
	},
	{
		"I5", "nothing stands in for a forgotten fence",
		[]edit{{"internal/ranges/command/imports.go", "s.ImportsForgotten = max(s.ImportsForgotten, imp.Decided, imp.Timestamp)", ""}},
		"./internal/jobs/ingest", "TestBeginIsRefusedAfterItsFenceIsForgotten",
	},
}
