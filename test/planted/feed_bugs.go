package main

// feedBugs breach the rules of cursors, and of followers that share their requests.
var feedBugs = []bug{
	{
		"F1", "a follower gets a resolved time though its range was not read",
		[]edit{{"internal/client/feed/round.go", "p.whole = kept && err == nil", "p.whole = kept || err == nil"}},
		"./test/sim", "TestUnavailableRangeHoldsUpOnlyItsOwnFollowers",
	},
	{
		"F1", "a follower gets again what a slower one still needs",
		[]edit{{"internal/client/feed/round.go", "v.Timestamp > t.at.Since && ", ""}},
		"./test/sim", "TestFollowersOfOneProgramEachKeepTheirOwnPace",
	},
	{
		"F3", "a cursor among one key's versions repeats the earlier ones",
		[]edit{{"internal/client/feed/export.go", "return f.at.At", "return f.at.Since"}},
		"./internal/jobs/restore", "TestCursorAmongOneKeysVersionsResumes",
	},
	{
		"F3", "a scan's cursor has no proof",
		[]edit{{"internal/client/feed/feed.go", "Encode(cursor.Position{Since: at}, f.logs.proof)", "Encode(cursor.Position{Since: at}, nil)"}},
		"./test/sim", "TestScansCursorFromMomentsAfterACopyIsRefused",
	},
	{
		"F3", "a link keeps no proof",
		[]edit{{"internal/jobs/backup/witness.go", "r.reached.Add(resp.Reached...)", ""}},
		"./internal/jobs/restore", "TestCursorOfALinkThatTheClusterHasLostIsRefused",
	},
	{
		"F5", "a follower of idle ranges takes no notice of a restart",
		[]edit{{"internal/client/feed/idle.go", "newStream || !s.used", "false"}},
		"./test/sim", "TestFollowerThatOpensANewStreamIsToldOfDisksThatWentBack",
	},
	{
		"F5", "followers that share a check pass it though it fails",
		[]edit{{"internal/client/feed/round.go", "v, err := r.judge(ctx)", "v, err := r.judge(ctx)\nerr = nil"}},
		"./test/sim", "TestLossEndsOnlyTheFollowersOfItsKeys",
	},
	{
		"F5", "stores that the cluster never had count only as gone",
		[]edit{{"internal/cluster/lineage/lineage.go", "slices.Contains(strangers, store)", "len(strangers) < 0"}},
		"./test/sim", "TestCursorOfNodesThatWereAddedInTheLostHistoryIsRefused",
	},
	{
		"F5", "an old disk is excused by peers that had gone back too",
		[]edit{{"internal/cluster/lineage/suspects.go", "other.heldIn(p.Incarnation)", "other != nil"}},
		"./internal/cluster/lineage", "TestOldDiskIsExcusedOnlyByPeersThatOutlastedIt",
	},
	{
		"F6", "a link does not say where its stores' runs ended",
		[]edit{{"internal/jobs/backup/runends.go", "return runs[:i]", "return nil"}},
		"./internal/jobs/restore", "TestChainRefusesACursorFromLostHistory",
	},
	{
		"F6", "a chain's cursor drops the proof that its feed began with",
		[]edit{{"internal/backups/offline/feed.go", "proof.Add(f.proof...)", ""}},
		"./internal/jobs/restore", "TestCatchUpFromAChainKeepsTheProofOfALostCursor",
	},
}
