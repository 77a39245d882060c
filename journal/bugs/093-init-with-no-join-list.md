# Bug 93: `init` on a node with no join list founded a second cluster while the rest was off (open in part)

Admitted in [cluster identity](../decisions/cluster-identity.md) before this round. An independent check of the promises showed it again on loopback.

**Cause.** Such a node has nobody to ask, and nobody calls it.

**Fix.** It takes the operator's word: `init` needs `--assume-new` at a node with no join list, unless the node's address is on loopback. There its peers can only have been on
the same machine, so it reads the member tables of the directories beside its own, and refuses if one has its address as another node's. That is how the manual and `waybill dev` lay a cluster out.

**Cost.** The flag, for a new one-node cluster that other machines reach, or that is made beside the stores of an old cluster at one of its addresses.

**What remains, and why.** A node on loopback whose peers' stores lie elsewhere. It has an empty directory, no list and no caller, just as at the first start of the shipped unit, where a plain `init` must succeed.
Nothing elsewhere on the machine settles it either. A stopped cluster that knows this address may be the node's own, or yesterday's `waybill dev` on the default port. Only the operator knows which,
so the one whole fix is to refuse a `start` and `init` that the released manual prescribes. The first cluster's stores stay whole, and its nodes and the new one refuse each other.
`status` asks for a join list at any node of a larger cluster that has none.

| Tried | Why not |
|---|---|
| Ask for `--assume-new` on loopback too | It breaks the unit's steps, and the first two commands that anyone types |
| That, unless the list names the node itself, and ship the unit so | The unit's node then has the same hole, and other users pay for it |
| A record of clusters outside the store | The unit may write nowhere else, and its `/tmp` is private. And it could not tell the two cases above apart |

**Tests.** `TestNodeWithNoJoinListFoundsNoClusterUnasked`, `TestNodeWithNoJoinListFoundsNoClusterBesideTheStoresOfItsOwn`. `TestLoopbackNodeWithNoJoinListFoundsNoSecondCluster` is expected to fail.
