package main

const (
	fenceRule     = "internal/jobs/fence/rule.go"
	fenceAttempt  = "internal/jobs/fence/attempt.go"
	fenceService  = "internal/jobs/fence/service.go"
	fenceSearch   = "TestNoShortHistoryLosesAWriteOrLeavesTwoWriters"
	joinFenced    = "TestNodesThatJoinTheRunOfAFencedPrimaryTakeNoWrite"
	fenceStandby  = "internal/jobs/restore/standby_fence.go"
	switchUnder   = "TestSwitchLosesNoWriteAndStopsThemBriefly"
	fenceAtReturn = "TestLostPrimaryTakesNoWriteOnItsReturnEvenFromOldDisks"
)

var fenceBugs = []bug{
	{
		"S12", "a standby takes over from a primary that answers",
		[]edit{{fenceAttempt, "case kind == chainpb.Word_ALIVE, last.Confirmed:\n\t\treturn Refuse", "case kind == chainpb.Word_ALIVE, last.Confirmed:\n\t\treturn TakeOver"}},
		"./test/sim", switchUnder,
	},
	{
		"S12", "a primary goes on after its offer before it has called the switch off",
		[]edit{{fenceRule, "stop.Reason != \"\"):\n\t\treturn decline", "stop.Reason != \"\"):\n\t\treturn lift"}},
		"./internal/jobs/fence", "TestPrimarysRule",
	},
	{
		"S12", "a primary takes missing words for the end of a switch",
		[]edit{{fenceRule, "last.Number > stop.Word.Number", "last.Number != stop.Word.Number"}},
		"./internal/jobs/fence", "TestPrimarysRule",
	},
	{
		"S12", "a standby takes over without the primary's last link",
		[]edit{{fenceAttempt, "case forbidsWrites(last) && a.Applied < last.End:", "case false:"}},
		"./test/sim", switchUnder,
	},
	{
		"S12", "a primary takes writes before its first look",
		[]edit{{"internal/jobs/fence/gate.go", "return !looked, nil", "return !looked && false, nil"}},
		"./test/sim", fenceAtReturn,
	},
	{
		"S12", "a standby takes a copy of the backup for the primary's own",
		[]edit{{fenceStandby, "if !t.saved.Standby.SharesUrl && !t.said(chainpb.Word_FENCE) {", "if false {"}},
		"./internal/jobs/restore", "TestStandbyOfACopyCannotFenceThePrimary",
	},
	{
		"S12", "only the first three nodes look for a fence",
		[]edit{{fenceService, "|| before < fixed ||", "|| before <= fixed || false &&"}},
		"./test/sim", "TestPrimaryIsHeardThoughItsFirstNodesCannotReachTheStorage",
	},
	{
		"S12", "a primary takes writes after a pause, before it has looked",
		[]edit{{"internal/jobs/fence/gate.go", "g.looked.Load() && g.awake()", "g.looked.Load()"}},
		"./internal/jobs/fence", "TestGateWaitsAfterAPause",
	},
	{
		"S12", "a node that joins a run takes writes without a look",
		[]edit{{fenceService, "s.lookAt(ctx, news.Urls)", "_ = news"}},
		"./test/sim", joinFenced,
	},
	{
		"S12", "a node keeps a fence that it has seen to itself",
		[]edit{{"internal/jobs/fence/gate.go", "g.members.TellOfFences(&wire.FenceNews{Seen: seen})", "_ = seen"}},
		"./internal/jobs/fence", "TestGateHeedsAFenceThatAPeerHasSeenUntilThePolicyEndsIt",
	},
	{
		"S13", "a node that is cut off stops the ranges as of its present",
		[]edit{{"internal/jobs/fence/stop.go", "stopWithoutPolicy(earlier, l.url, word).Since", "stop.Since"}},
		"./test/sim", "TestNodeThatReturnsAfterTheSwitchBackStopsNoWrites",
	},
	{
		"S13", "only a look ends a fence that a node has seen",
		[]edit{{fenceRule, "return seen != nil && seen.Since >", "return seen != nil || false && seen.Since >"}},
		"./test/sim", "TestNodeThatReturnsAfterAnUnfenceNeedsNoStorageToTakeWrites",
	},
	{
		"S16", "an order uses the words of an earlier one",
		[]edit{{fenceAttempt, " && word.Order == a.ID", ""}},
		"./internal/jobs/fence", fenceSearch,
	},
	{
		"S16", "a standby goes on from the words of an order that was refused",
		[]edit{{fenceAttempt, " && word.Order == a.ID", ""}},
		"./test/sim", "TestOrderUsesNoWordOfAnEarlierOne",
	},
	{
		"S16", "an order outlives a stop of the standby",
		[]edit{{fenceAttempt, "run.ID(attempt.Run) != current || ", ""}},
		"./test/sim", "TestStandbyThatReturnsResumesNoOrder",
	},
	{
		"S16", "an order outlives its caller",
		[]edit{{fenceAttempt, " || now > attempt.Until", ""}},
		"./test/sim", "TestOrderEndsSoonAfterItsCallerHasGone",
	},
	{
		"S16", "a closed standby opens with no order",
		[]edit{{"internal/jobs/restore/standby_order.go", "case o == nil:\n\t\treturn errHeld", "case o == nil:\n\t\treturn nil"}},
		"./test/sim", "TestPromotionThatIsBrokenOffAtItsEndWaitsForAnOrder",
	},
	{
		"S13", "a stopped range takes a commit",
		[]edit{{"internal/ranges/holder/evaluate.go", "cmp.Or(e.stopped, h.writable(e))", "h.writable(e)"}},
		"./test/sim", switchUnder,
	},
	{
		"S13", "a stopped range promises an import",
		[]edit{{"internal/ranges/holder/stopped.go", "} else if refusal != nil {", "} else if refusal != nil && false {"}},
		"./test/sim", switchUnder,
	},
	{
		"S13", "a range forgets a stop that its node has not heard of",
		[]edit{{"internal/jobs/fence/gate.go", "case stopped <= stop.GetLifted():", "default:"}},
		"./internal/jobs/fence", "TestGateHeedsThePolicyTheRangeAndItsOwnLook",
	},
	{
		"S13", "a merge drops a stop",
		[]edit{{"internal/ranges/command/reshape.go", "max(s.Stopped, right.Stopped)", "s.Stopped"}},
		"./internal/ranges/command", "TestStopOutlastsSplitsAndMerges",
	},
	{
		"R21", "a node that joined after a cut counts against the lost nodes' lease",
		[]edit{{"internal/node/rescue/parting.go", "case p.behind():", "case p.behind() && false:"}},
		"./internal/node/rescue", "TestNodeThatJoinsAfterACutMakesNoMajorityOfSurvivors",
	},
}
