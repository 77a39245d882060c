# 2303. A node that joined after a cut made a majority that the others knew nothing of

**How it showed.** By reading, and then in a test. Two of four nodes are cut off, and the operator adds a node on the other side before running `recover`. Three of five survived, so it asked for no word, and kept the cluster's ID.
The two still counted four members, kept their lease, and took writes. A decommission of one of them does the same, and so `cert revoke` too could succeed while they took the certificate.

**Cause.** Both commands counted the members of now. A node's lease goes by the members that it knows.

**Fix.** Each node's record says how many members it counts, and the highest number that it knows. The survivors up to that number must be more than half of that count, for each lost or silent node.

Dating each join against the lost nodes' last news would rest on clocks, and miss removals. The counts first went out only with the next sign of life, and a recovery just after a cluster's founding then needed the word for nothing.

**Tests.** `TestNodeThatJoinsAfterACutMakesNoMajorityOfSurvivors`, `TestNodeThatJoinsAfterACutConfirmsNoRevocation`.
