# 1547. A node that beat, but could not reach the holders, kept the thin clients' calls

**Found by** a tester of the fix of bug 1372.

**How it showed.** One node's links to its peers lost large packets. Its heartbeats passed, so it did not count as cut off, and calls waited there until their time was up.

**Cause.** Since that fix, clients wait for as long as a node beats.

**Fix.** For a client that goes by beats, the node hands back a call that has reached no holder for 5 s. A call that waits its turn at a holder is not affected.

**Tests.** `TestNodeThatReachesNoHolderHandsTheCallBack`.
