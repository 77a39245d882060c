# 1331. In an upgrade, `node decommission A B` exited 1 and removed A for good

**Found by** the tester of operations; row K24 had the cause.

**How it showed.** Among four nodes, two cannot go. At a node of `72cf4eef` the command failed, and the first node was no member any more.

**Cause.** Protobuf drops fields that it does not know, here `more_nodes`. Each new field needed a guard of its own in the client, and this one had none.

**Fix.** One table gives the version that each field of a request needs, and a test fails for a new field that it lacks. A connection asks the node for its version before it sends such a field. A node refuses one that the cluster's version lacks, or that it does not know. The client also no longer works with a node of protocol 4.

**Test.** `TestNoOrderGoesToAReleasedNodeThatWouldMisreadIt`, `TestOrderWithANewFieldIsRefusedUntilEveryNodeKnowsIt`, `TestOrderWithAFieldThatTheNodeDoesNotKnowIsRefused`, `TestEachNewFieldOfARequestSaysWhichVersionItNeeds`.

**Cost.** One more round trip for a request with such a field. Reads and transactions over plain gRPC are not checked: no request of theirs has a field that protocol 5 lacks. A plain gRPC stub can still send a new field to a node of an earlier release, which drops it.
