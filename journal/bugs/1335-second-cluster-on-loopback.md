# 1335. `init` founded a second cluster on loopback

**Found by** the tester of disks. It was known since [93](093-init-with-no-join-list.md).

**How it showed.** All three nodes were off. One started with no `--join`, on an empty store in another folder, and `init` founded a cluster there, which took writes.

**Cause.** Such a node looked for its cluster only in the directories beside its own.

**Fix.** Each node on loopback notes where its store is, in the user's cache directory, and `init` reads those stores too. A note proves nothing by itself, so a cluster whose stores were removed stands in nobody's way.
`status` also says when another cluster has a member's address.

**Limit.** Nodes of another user, or of one who cannot write a cache directory, are still found only beside the store. Their stores cannot be read or found, and no node runs, so
all that such a node sees is what the first node of a new cluster sees.

**Not chosen.** Asking for `--assume-new` on loopback would break every script that starts one node.

**Test.** `TestNodeOnLoopbackFoundsNoClusterWhileTheStoresOfItsOwnLieElsewhere`.
