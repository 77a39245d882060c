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
}
