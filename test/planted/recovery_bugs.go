package main

const (
	recoverySteps       = "internal/node/rescue/live/steps.go"
	recoveryHolder      = "internal/ranges/holder/recovery.go"
	outdatedOrOvertaken = "TestRecoveryTakesNoShareOfAnOutdatedOrOvertakenPlan"
)

var recoveryBugs = []bug{
	{
		"R21", "running survivors do not wait out the lost nodes' lease",
		[]edit{{"internal/node/rescue/live/coordinator.go", "member.LeaseEndsWithin(len(r.Members.Everyone()))", "0"}},
		"./test/sim", "TestNodesThatAreOnlyCutOffStopBeforeTheirRangesAreRecovered",
	},
	{
		"R23", "a running store takes a share though its replica has changed since the survey",
		[]edit{{recoverySteps, "err == nil && !now.AgreesIn(", "false && !now.AgreesIn("}},
		"./test/sim", outdatedOrOvertaken,
	},
	{
		"R23", "a running store begins a plan that another may have replaced",
		[]edit{{recoverySteps, "claimed.Claimed = true", ""}},
		"./test/sim", outdatedOrOvertaken,
	},
	{
		"R24", "an anchor decides an attempt whose part a recovery has lost",
		[]edit{{recoveryHolder, "outdated := attempt != nil &&", "outdated := false &&"}},
		"./test/sim", "TestAttemptFromBeforeARecoveryIsNotDecided",
	},
	{
		"R24", "a recovered range of own IDs takes a repeat before the marks are written",
		[]edit{{recoveryHolder, "return lost != 0 &&", "return false &&"}},
		"./test/sim", "TestRecoveredOwnIDsTakeNoRepeatUntilTheyAreMarked",
	},
	{
		"R24", "an outcome in doubt reads as committed until it is marked",
		[]edit{{recoveryHolder, "if u.Doubt == 0 {", "if true {"}},
		"./test/sim", outdatedOrOvertaken,
	},
	{
		"N5", "a recovered range shows rows that went back while their index serves",
		[]edit{{"internal/node/rescue/share/carry.go", "if index.Rows().Overlaps(m.State.Range.Span()) {", "if false {"}},
		"./internal/node/rescue/share", "TestChangedRangeAwaitsOnlyTheIndexesOverItsRows",
	},
}
