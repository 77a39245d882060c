package main

// accessBugs breach the rules of who did what, and who may.
var accessBugs = []bug{
	{
		"W1", "a client names its own author",
		[]edit{{"internal/node/kvservice/check_client.go", "txn != nil && st.fromClient {", "txn != nil && st.fromClient && txn.Author == nil {"}},
		"./test/access", "TestClientCannotChooseItsAuthor",
	},
	{
		"W1", "a part in another range loses its author",
		[]edit{{"internal/ranges/holder/part.go", "in.Writes, in.Part.Author", "in.Writes, nil"}},
		"./test/access", "TestEveryWayOfWritingNamesItsAuthorEverywhere",
	},
	{
		"W2", "a get from memory skips the remit",
		[]edit{{"internal/node/kvservice/peek.go", " || !st.mayGet(get.Key)", ""}},
		"./test/access", "TestEveryCallKeepsToTheRemit",
	},
	{
		"W2", "a relayed get skips the remit",
		[]edit{{"internal/node/kvservice/relay.go", " && st.mayGet(get.Key)", ""}},
		"./test/access", "TestEveryCallKeepsToTheRemit",
	},
	{
		"W2", "a certificate that states no IDs applies another name's transaction again",
		[]edit{{"internal/ranges/holder/twins.go", "case !a.apart && len(a.digest) > 0", "case false && len(a.digest) > 0"}},
		"./test/access", "TestCertificateSaysWhoseIDsALimitedCallerHas",
	},
	{
		"W2", "a limited caller that shares IDs gets others' results",
		[]edit{{"internal/node/kvservice/remit.go", "case resp.Repeated && slices", "case false && slices"}},
		"./test/access", "TestSharedIDsGiveNoResultsOfOthersKeys",
	},
	{
		"W3", "news of a lease's move names its range's bound",
		[]edit{{"internal/node/kvservice/remit.go", "st.caller.Remit.Veil(move.Start)", "move.Start"}},
		"./test/access", "TestLimitedCallerSeesNoBoundAmongOthersKeys",
	},
	{
		"W4", "an open connection outlasts a revocation",
		[]edit{{"internal/network/auth/trust.go", "return revoked", "return sound"}, {"internal/network/auth/revoked.go", "refused = append(refused, conn)", "_ = conn"}},
		"./test/access", "TestNoCallGetsThroughWithARevokedCertificate",
	},
	{
		"W4", "a node listens before it has read its revocations",
		[]edit{{"internal/node/server/node.go", "n.heedSavedRevocations()", ""}},
		"./test/access", "TestStartingNodeRefusesARevokedCertificate",
	},
	{
		"W4", "a connection from a node's start outlasts a revocation that the node then learns of",
		[]edit{{"internal/network/auth/revoked.go", "refused = append(refused, conn)", "_ = conn"}},
		"./test/access", "TestReturningNodeRefusesWhatWasRevokedMeanwhile",
	},
	{
		"W4", "a returning node serves before it has its peers' revocations",
		[]edit{{"internal/node/server/copied.go", "inc.members.SetPolicy(table.GetPolicy())", ""}},
		"./test/access", "TestReturningNodeRefusesWhatWasRevokedMeanwhile",
	},
	{
		"W5", "every refusal is stored",
		[]edit{{"internal/client/eventlog/eventlog.go", "r.stored++", ""}},
		"./internal/client/eventlog", "TestDayOfRefusalsIsCountedInAFewEvents",
	},
}
