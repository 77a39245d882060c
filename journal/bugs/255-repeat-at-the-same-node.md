# 255. An operator's first repeat could go back to the node that was cut off

**How it showed.** Found by an independent trial of [bug 253](253-operator-at-a-cut-off-node.md). Of 13 handles that had picked such a node, three took 15 s, not 5. All calls succeeded.

**Cause.** The first try picked among the links that were up, and later ones counted round all nodes, so the second could be the first again. So could a try whose own node was down.

**Fix.** A call keeps a `route.Round`, which remembers the node that it tried and goes on from there. Feeds' receipts had the same flaw, and so had calls about jobs, which counted by themselves. All use it now.

**Cost.** None.

**Test.** `TestFirstRepeatGoesToAnotherNode`.
