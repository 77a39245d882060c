package main

var clusterBugs = []bug{
	{
		"R5", "a route of an older generation replaces a newer one",
		[]edit{{"internal/client/route/table/merge.go", "generation < news.generation", "generation != news.generation"}},
		"./internal/client/route/table", "TestTablesConvergeOnTheNewestRoutes",
	},
	{
		"R5", "only the holder tells of a new descriptor",
		[]edit{{"internal/ranges/replica/apply.go", "if d.Settled() || !d.Span().Equal(old.Span()) {", "if own {"}},
		"./internal/ranges/store", "TestFollowersTellOfANewDescriptor",
	},
	{
		"U1", "programs with no protocol version in common accept each other",
		[]edit{{"internal/base/protocol/protocol.go", "caller.Oldest <= node.Newest && node.Oldest <= caller.Newest", "true"}},
		"./internal/node/server", "TestProgramsWithNoVersionInCommonRefuseEachOther",
	},
	{
		"U2", "an unknown field deep in a command is passed over",
		[]edit{{"internal/base/protocol/schema.go", "f.message != nil && kind", "false && kind"}},
		"./internal/ranges/consensus", "TestCommandThatIsOnlyPartlyKnownIsRefused",
	},
	{
		"U3", "the cluster version rises without the nodes that are off",
		[]edit{{"internal/cluster/enrol/version.go", "!= wire.Order_REMOVED {", "!= wire.Order_REMOVED && members.Live(members.Node(number).GetStore()) {"}},
		"./internal/cluster/enrol", "TestCommonVersionCountsEveryNodeThatMayReturn",
	},
	{
		"U3", "the cluster version rises beside a node that has just gone back",
		[]edit{{"internal/cluster/enrol/version.go", "s.Store != 0 && s.Protocol < version", "false"}},
		"./internal/node/server", "TestNodeThatHasJustGoneBackHoldsTheClusterVersionDown",
	},
	{
		"U3", "the way back does not begin again with a node's second upgrade",
		[]edit{{"internal/node/server/version.go", "> 0 {\n			since = time.Now()", "> 0 {\n			continue"}},
		"./internal/node/server", "TestLastReleaseCanBePutBackUntilTheUpgradeIsFinished",
	},
	{
		"X7", "a recovery passes over the policy's past versions",
		[]edit{{"internal/node/rescue/older.go", "stored.ClusterVersion < protocol.V5", "false"}},
		"./internal/node/rescue", "TestRecoveryRisksNoRepeatForADayAfterTheUpgradeToProtocol5",
	},
	{
		"U3", "a migration begins before older releases are shut out",
		[]edit{{"internal/storage/datadir/datadir.go", "if err := d.writeIdentity(d.Store(), id); err != nil {", "if err := error(nil); err != nil {"}},
		"./internal/storage/datadir", "TestMigrationShutsOlderReleasesOutAndResumes",
	},
	{
		"U4", "the one stray address is believed while the others are down",
		[]edit{{"internal/base/clusterid/clusterid.go", "2*len(unknown) > len(answers)", "false"}},
		"./internal/node/server", "TestEndpointsOfTwoClustersNeverSplitCallers",
	},
	{
		"U5", "init takes a name that leads only to its node for a cluster of one",
		[]edit{{"internal/node/preflight/found.go", "listed == 0 && ", "listed < 0 && "}},
		"./internal/node/server", "TestOneNameForAllNodesWorksAsTheirList",
	},
	{
		"U5", "init does not wait for a silent node",
		[]edit{{"internal/node/preflight/found.go", "len(silent) > 0 && !assumeNew", "false"}},
		"./internal/node/server", "TestInitWaitsForTheOneDiskThatIsLeft",
	},
	{
		"U6", "an empty disk takes a life that a range needs",
		[]edit{{"internal/node/admin/replace.go", "len(stranded) > 0", "false"}},
		"./internal/node/server", "TestEmptyDirectoryEndsNoLifeThatAServedRangeNeeds",
	},
	{
		"U6", "an empty disk takes a life that a range waits for",
		[]edit{{"internal/node/admin/replace.go", "len(unserved) > 0", "false"}},
		"./internal/node/server", "TestEmptyDirectoryEndsNoLifeThatARangeWaitsFor",
	},
	{
		"R10", "a large node is awaited though another replica of its ranges is failing",
		[]edit{{"internal/placement/maintenance/patience.go", "s.ID != absent.ID", "false"}},
		"./internal/placement/maintenance", "TestTheWaitForALargeNodeEndsOnceItIsUnsafeOrUseless",
	},
	{
		"M1", "a minority keeps the members' lease",
		[]edit{{"internal/cluster/member/lease.go", "half := (len(silences) + 1) / 2", "half := len(silences) / 2"}},
		"./internal/cluster/member", "TestLeaseNeedsNewsOfHalfOfTheMembers",
	},
	{
		"M1", "gossip that has waited in a buffer renews the lease",
		[]edit{{"internal/cluster/member/gossip.go", "allowForDelay(news, g.delayOf(news))", ""}},
		"./internal/cluster/member", "TestLateGossipRenewsNoLease",
	},
	{
		"M2", "a holder serves without a run",
		[]edit{{"internal/node/serving/serving.go", "return cmp.Or(f.NoStore, lease, run)", "return cmp.Or(f.NoStore, lease)"}},
		"./internal/node/rescue", "TestRangeWhoseNodesWereAllGivenUpServesNothingWhenTheyReturn",
	},
	{
		"M2", "a disk keeps the run",
		[]edit{
			{"internal/cluster/member/saving.go", "table := g.cfg.Table.Since(0)", "table := g.cfg.Table.tell(0)"},
			{"internal/cluster/member/table.go", "t.setPolicy(news.Policy)", "t.setPolicy(news.Policy)\n\tt.adoptRun(news.Run)"},
		},
		"./internal/cluster/member", "TestRunOutlastsARollingRestartButNoStopOfAllNodes",
	},
	{
		"R21", "survivors do not wait for the lost nodes' lease",
		[]edit{{"internal/node/startup/muster.go", "return time.Since(m.complete) >= m.share.Wait", "return time.Since(m.complete) >= m.share.Wait/10"}},
		"./internal/node/rescue", "TestNodesThatAreOnlyCutOffStopBeforeMostMembersGoOn",
	},
	{
		"W4", "a node without the lease trusts every certificate",
		[]edit{{"internal/node/serving/serving.go", "f.Uninformed || f.NoLease ||", "f.Uninformed ||"}},
		"./test/access", "TestNodesThatHaveMissedARevocationTogetherTakeNoCall",
	},
}
