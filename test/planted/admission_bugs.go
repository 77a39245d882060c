package main

const requestTests = "./internal/node/kvservice"

var admissionBugs = []bug{
	{
		"A1", "a sender ignores its credit",
		[]edit{{"internal/base/admission/window.go", "w.inFlight*int(OneCall) < int(w.credit)", "true"}},
		"./internal/base/admission", "TestThreeTimesTheLoadIsServedInTimeAndLeavesNoTrace",
	},
	{
		"A1", "a client starts more calls than it can run",
		[]edit{{"internal/base/admission/window.go", "!w.hasCredit() || w.heldBack()", "!w.hasCredit()"}},
		"./internal/base/admission", "TestProcessThatIsBehindKeepsNewCallsInTheirWindows",
	},
	{
		"A2", "the commit of a begun transaction waits behind new work",
		[]edit{{"internal/node/kvservice/admit.go", "st.fromClient && req.Begins()", "st.fromClient"}},
		requestTests, "TestFullBudgetHoldsNewWorkButNotWhatHasBegun",
	},
	{
		"A3", "a client's frame is read before there is room for it",
		[]edit{{"internal/node/kvservice/admit.go", "case !st.fromClient:\n\t\tc.Charge", "case true:\n\t\tc.Charge"}},
		requestTests, "TestLargeCommitsAreNotReadUntilThereIsRoom",
	},
	{
		"A3", "a client's rows are decoded before there is room for them",
		[]edit{{"internal/node/kvservice/admit.go", "RowsCost(rows).Rows})", "RowsCost(0).Rows})"}},
		requestTests, "TestCommitsOfManyRowsAreNotDecodedUntilThereIsRoom",
	},
	{
		"A3", "gRPC takes in requests that have no room",
		[]edit{{"internal/network/rpc/server.go", "grpc.StaticStreamWindowSize(UnreadBytes)", "grpc.StaticStreamWindowSize(streamWindow)"}},
		"./internal/node/gateway", "TestLargeGRPCRequestIsNotSentUntilThereIsRoom",
	},
	{
		"A4", "a slow request is sent again",
		[]edit{{"internal/client/route/overdue.go", "return holder != 0 && holder != store", "return holder != 0"}},
		requestTests, "TestSlowRequestIsSentOnce",
	},
	{
		"P3", "a relay drops the timestamp of a get",
		[]edit{{"internal/client/route/relays.go", "w.setGet(get.Key, get.Timestamp,", "w.setGet(get.Key, 0,"}},
		requestTests, "TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor",
	},
	{
		"P10", "a follower that a majority needs waits for its turn to catch up",
		[]edit{{"internal/ranges/replica/catchup.go", "absent == 0 && r.lead.probes.tries < probesUntilNeeded", "true"}},
		storeTests, "TestFollowerThatAMajorityNeedsIsRecalledAtOnce",
	},
}
