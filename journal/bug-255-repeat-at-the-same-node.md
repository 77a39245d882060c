# 255. An operator's first repeat can go back to the node that is cut off (open)

**How it showed.** Found by an independent tester of [bug 253](bug-253-operator-at-a-cut-off-node.md). Of 13 handles that had picked such a node, three took 15 s, not 5. All calls succeeded.

**Cause.** By reading: the first try picks among the links that are up, and later ones go round all nodes, so the second may be the first again.

**Left to try.** Begin the round after the node that was tried. It has no test.
