# K64. Three HTTP scenes no longer passed a node's own server

**Found by** a reading of the [changed tests](test-changes.md). "Held import", "long run" and "many locks" had moved to a gateway of the test's own.

**Fix.** `TestLongScenesAtTheNodesOwnHTTPServers` plays them at the nodes too. It found no fault in the product.

**Left.** At the nodes they have today's sizes, and so do not last for the 30 s that a node gives a call. The thin clients' ledger still has at most 64 requests open: every call must succeed, and a driver is one process.
