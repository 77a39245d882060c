# K26: a client without the file `revoked` trusts a revoked node

**Not fixable by the cluster,** and now a stated assumption. **Found by** reading.

**How it shows.** Someone with a node's key runs a server where a client looks for the cluster. The client takes its answers, though the certificate is revoked.

**Cause.** A revocation changes nothing that the client has, and nothing that the thief shows it.

**Why no fix is possible.** A new client that reaches only the thief sees the same bytes whether or not the certificate has been revoked. Any proof of freshness that sound nodes could give, the thief could make too: it has a node's key, and the authority's is on no node.
Having nodes tell their clients the list would help one that meets a sound node first. But the thief could send a list of all the sound nodes, and the client has no way to tell which list is true. It would then be bound to the thief.

**What does hold.** A revoked node that is merely started again serves nobody. Its peers refuse it, and [a node that hears from none takes no clients](K25-node-that-missed-a-revocation.md). Every client heeds the file.

**Tests.** `TestClientWithoutTheListMeetsAStolenNodesCertificate` is expected to fail. `TestServerNeedsTheUnrevokedCertificateOfANode` has the file.
