package main

const (
	clocksWentBack = "TestTransactionCommitsOnNoLostReadThoughTheClocksWentBackToo"
	snapshotsEnd   = "TestSnapshotsReadOnInNoOtherRunThoughTheClocksWentBackToo"
)

var stampBugs = []bug{
	{
		"S11", "a holder takes the stamp of another run",
		[]edit{{"internal/ranges/holder/eras.go", "stamp != 0 && h.env.Past != nil", "stamp != 0 && false"}},
		"./test/sim", clocksWentBack,
	},
	{
		"S11", "a commit across ranges loses its stamp",
		[]edit{{"internal/cluster/coordinate/send.go", "x.req.Run = t.run", "x.req.Run = 0"}},
		"./test/sim", clocksWentBack,
	},
	{
		"S11", "a snapshot forgets the run that gave its time",
		[]edit{{"read.go", "pin: route.NewPin(id)}", "pin: route.NewPin(id &^ id)}"}},
		"./test/sim", snapshotsEnd,
	},
	{
		"S11", "a bare time passes a stop of all nodes",
		[]edit{{"internal/ranges/holder/eras.go", "if ts < present.Began {", "if false {"}},
		"./test/sim", "TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused",
	},
	{
		"S11", "a bare time passes a stop of all nodes in a backup",
		[]edit{{"internal/backups/chain/periods.go", "case since < l.RunBegan:", "case false:"}},
		"./internal/jobs/restore", "TestBackupsChangesPassAStopOfAllNodesOnlyByACursorOrUnproven",
	},
	{
		"S11", "a stamp goes unchecked to a holder that ignores it",
		[]edit{{"internal/client/route/vouch.go", "return s.checksRuns || ", "return true || "}},
		"./internal/node/kvservice", "TestRouterChecksAStampInPlaceOfAnOldHolder",
	},
}
