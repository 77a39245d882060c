# Bug 93: `init` on a node with no join list founded a second cluster while the rest was off

Admitted in [cluster identity](../decisions/cluster-identity.md). An independent check of the promises showed it again on loopback.

**Cause.** Such a node has nobody to ask, and nobody calls it.

**Fix.** It takes the operator's word: `init` needs `--assume-new` at a node with no join list, unless the node's address is on loopback. There its peers can only have been on
the same machine, so it reads the member tables of the directories beside its own, and refuses if one has its address as another node's. That is how the manual and `waybill dev` lay a cluster out.

**Cost.** The flag, for a new one-node cluster that other machines reach, or that is made beside the stores of an old cluster at one of its addresses.

**What that left** was a node on loopback whose peers' stores lie elsewhere. [Bug 327](327-member-with-nobody-to-ask.md) closes it.

| Tried | Why not |
|---|---|
| Ask for `--assume-new` on loopback too | It breaks the unit's steps, and the first two commands that anyone types |
| That, unless the list names the node itself, and ship the unit so | The unit's node then has the same hole, and other users pay for it |
| A record of clusters outside the store | The unit may write nowhere else, and its `/tmp` is private. And it could not tell the two cases above apart |

**Tests.** `TestNodeWithNoJoinListFoundsNoClusterUnasked`, `TestNodeWithNoJoinListFoundsNoClusterBesideTheStoresOfItsOwn`.
