package main

const gatewayTests = "./internal/node/gateway"

var streamBugs = []bug{
	{
		"X4", "a stream takes a call that comes twice",
		[]edit{{"internal/node/gateway/batch.go", "call.Id <= lastID", "call.Id < lastID"}},
		gatewayTests, "TestBatchEndsAtARepeatedCallOrWithItsCaller",
	},
	{
		"X4", "a stream's transaction commits under another ID than its caller was told",
		[]edit{{"internal/client/kv/remote.go", "tx.id = tx.db.newID(key)", `return tx.db.shownID("", tx.db.newID(key)), nil`}},
		gatewayTests, "TestBatchTransactionIsSettledByItsID",
	},
	{
		"X8", "another program's function reads early",
		[]edit{{"internal/client/kv/retry.go", "!readOnly && !db.Remote", "!readOnly"}},
		clientTests, "TestRemoteFunctionSeesNoPendingWrite",
	},
}
