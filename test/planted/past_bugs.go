package main

const (
	pastTests  = "./internal/jobs/restore"
	blanksJob  = "internal/jobs/restore/blanks.go"
	incomplete = "internal/backups/chain/incomplete.go"
	clockStops = "internal/base/hlc/stops.go"
)

// pastBugs make a cluster or a backup report what was not so, or delete by a time that has not passed.
var pastBugs = []bug{
	{
		"S11", "a standby shows a period that its primary reverted",
		[]edit{{"internal/backups/chain/follow.go", "s.Reverted = append(s.Reverted, l.Reverted...)", "_ = l"}},
		pastTests, "TestStandbyShowsNoStateOfAPeriodThatItsPrimaryReverted",
	},
	{
		"S11", "a feed ends in a reverted period",
		[]edit{{"internal/ranges/holder/eras.go", "onlyIf(e.ChosenEnd, e.End)", "0"}},
		pastTests, "TestNoFeedEndsInAPeriodThatARecoveryReverted",
	},
	{
		"S11", "a filled cluster calls its rows absent before the restore",
		[]edit{{blanksJob, "return r.tellBlanks(ctx, period)", "return nil"}},
		pastTests, "TestClusterThatARestoreFilledHasNoPastBeforeIt",
	},
	{
		"S11", "a filled cluster gives up its own past",
		[]edit{{blanksJob, "max(period.After, v.Timestamp)", "period.After"}},
		pastTests, "TestFilledClusterRefusesOnlyTheTimeThatItStoodEmpty",
	},
	{
		"S11", "a standby of an earlier release reverts keys that it got late",
		[]edit{{"internal/ranges/command/blanks.go", "blanks = JoinBlanks(blanks, s.Unnoted())", "_ = blanks"}},
		"./internal/ranges/command", "TestStandbyOfAnEarlierReleaseHasNoPastBeforeItNotedLateKeys",
	},
	{
		"B10", "a chain that may cross a promotion passes for whole",
		[]edit{{incomplete, "case !neverStandby:", "case false:"}},
		pastTests, "TestChainThatMayCrossAPromotionIsReadOnlyOnItsReadersWord",
	},
	{
		"T4", "a long stop of all nodes counts as time that has passed",
		[]edit{{clockStops, "j.add(stop)", "_ = stop"}},
		"./test/sim", "TestJumpWhileNoNodeRunsMakesNothingOldUntilItIsConfirmed",
	},
	{
		"T4", "settings that came back with old disks delete at once",
		[]edit{{clockStops, "return min(c.Steady(age), stop.From)", "_ = stop"}},
		"./test/sim", "TestSettingsThatReturnWithOldDisksDeleteNothingNewForADay",
	},
}
