package main

const (
	fenceRule     = "internal/jobs/fence/rule.go"
	fenceStandby  = "internal/jobs/restore/standby_fence.go"
	switchUnder   = "TestSwitchLosesNoWriteAndStopsThemBriefly"
	fenceAtReturn = "TestLostPrimaryTakesNoWriteOnItsReturnEvenFromOldDisks"
)

var fenceBugs = []bug{
	{
		"S12", "a standby takes over from a primary that answers",
		[]edit{{fenceStandby, "} else if answered {\n\t\treturn t.objection()\n\t}\n\tif !t.order.AsApplied", "} else if answered && false {\n\t\treturn t.objection()\n\t}\n\tif !t.order.AsApplied"}},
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
		[]edit{{fenceStandby, "for t.saved.Standby.Applied < end {", "for false {"}},
		"./test/sim", switchUnder,
	},
	{
		"S12", "a primary takes writes before its first look",
		[]edit{{"internal/jobs/fence/gate.go", "return !looked, nil", "return !looked && false, nil"}},
		"./test/sim", fenceAtReturn,
	},
	{
		"S12", "a standby takes a copy of the backup for the primary's own",
		[]edit{{fenceStandby, "if !t.saved.Standby.SharesUrl {", "if false {"}},
		"./internal/jobs/restore", "TestStandbyOfACopyCannotFenceThePrimary",
	},
	{
		"S12", "only the first three nodes look for a fence",
		[]edit{{"internal/jobs/fence/service.go", "|| before < fixed ||", "|| before <= fixed || false &&"}},
		"./test/sim", "TestPrimaryIsHeardThoughItsFirstNodesCannotReachTheStorage",
	},
	{
		"S12", "a primary takes writes after a pause, before it has looked",
		[]edit{{"internal/jobs/fence/gate.go", "g.looked.Load() && g.awake()", "g.looked.Load()"}},
		"./internal/jobs/fence", "TestGateWaitsAfterAPause",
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
