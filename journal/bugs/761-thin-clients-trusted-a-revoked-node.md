# 761. Thin clients trusted a node's revoked certificate

**How it showed.** By reading. Whoever had a node's leaked key could pass for a node to a TypeScript, Python or Java program until the authority was replaced.

**Cause.** Only the programs in Go read the file `revoked`.

**Fix.** All three read it at each handshake, and every second for each open connection.

**Test.** `TestServerNeedsTheUnrevokedCertificateOfANode`.
