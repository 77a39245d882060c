# Bug 93: `init` on a node with no join list founded a second cluster while the rest was off

Admitted in [cluster identity](cluster-identity.md) before this round.

**Cause.** Such a node has nobody to ask, and nobody calls it. No rule can tell it from a new cluster of one node.

**Fix.** It takes the operator's word: `init` needs `--assume-new` at a node with no join list, unless the node's address is on loopback.

**Cost.** A new one-node cluster that other machines reach needs the flag.

**Limit.** A loopback address is exempt, since the shipped unit file and its documented `init` use one, and no other machine can have been its peer. Several nodes
on one machine still need join lists for this protection.

**Test.** `TestNodeWithNoJoinListFoundsNoClusterUnasked`. `TestLoopbackNodeWithNoJoinListFoundsNoSecondCluster` shows the limit, and is expected to fail.
