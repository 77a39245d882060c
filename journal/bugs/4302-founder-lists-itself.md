# 4302. `init` founds a cluster that nobody joins, if the founder lists itself under another name

**Open.** Found by an independent tester. It is the rest of 4074.

**How it showed.** Nodes 1 to 3 listed each other. Node 4 listened on `127.0.0.1`, and listed them and itself as `localhost`. `init` at node 4 founded a cluster and exited 4, and `init` at node 1 was then refused. Without that name, the first is refused and the second works.

**Cause.** `checkNamed` takes any sighting of the node's own nonce as proof that another node names it, even one that came from its own list.

**What a fix would take.** Count such a sighting only if its address is in another node's list. There is no test yet.
