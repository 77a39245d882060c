# 2112. One name with several addresses counted as one node

**Seen** with `--join ledger.test:7400`, as a headless service gives. On the node whose address came first, `init` founded a cluster of one, a member exited at its next restart, and an empty disk founded a second cluster while the others were off.

**Cause.** A name was dialled as one address, so only the first that accepted was asked. The node met itself, and concluded that there was nobody else.

**Fix.** `Options.Resolve` turns a list into one address for each node, at each attempt: to found, to join, in the inquiry of a lone store, and in a client. See [the decision](../decisions/names.md).

**Tests.** `TestOneNameForAllNodesWorksAsTheirList`, `TestLoneStoreWaitsWhileASharedNameLeadsOnlyToIt`, `TestClientAsksEveryAddressOfANameAfresh`, `TestNameStandsForEachOfItsMachinesOnce`.
