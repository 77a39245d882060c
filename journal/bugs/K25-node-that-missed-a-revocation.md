# K25: a node that had missed a revocation served that certificate

**Found by** reading what the fix of bug 523 left.

**How it showed.** A node that started with no peer in reach, or was cut off, took requests from the holder of a certificate that had been revoked meanwhile. They could apply once a peer was back, before gossip had brought the list.

**Cause.** The node went by the list that it had, however old.

**Fix.** Under TLS, a node takes requests for keys only while it has had a peer's news within 5 s, or has read the list from the cluster's table. When that ends, it closes its clients' connections.
The read is for a node that can serve alone, such as the first of a cluster whose second has died while joining.

**What failed.** At first the node refused the Go client's stream. A tester found that `status` then could not reach a lone survivor. It now refuses each request on the stream.

**The rest,** operators' calls and nodes that are cut off together, is bug [2113](2113-cut-off-nodes-took-a-revoked-certificate.md).

**Tests.** `TestNodeThatMayHaveMissedARevocationTakesNoClients`, `TestNodeThatLosesAllItsPeersHangsUpOnItsClients`.

**Cost.** An operator's call that is under way on a node when it has been alone for 5 s fails once.
