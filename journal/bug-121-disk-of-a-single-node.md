# Bug 121: a disk from when the cluster had one node is trusted (open)

**Seen as** a node that read an old value and acknowledged a write, which was gone once it reached its peers again. Its disk had been copied before the cluster grew
to three, and was put back while it was cut off. Found by the second reader of this round's changed tests.

**Cause.** On that disk each range has one voter, so there is nobody to ask. The node stops at the first heartbeat from a peer, but serves until then.

**Why there is no fix.** The disk, the flags and the silence are just those of a cluster of one that restarts, which must serve with no operator. The disk remembers no other
member. Waiting for a node of the `--join` list was weighed and not built: a first node often has no such list, and one that lists nodes yet to come would never serve
again after a crash, with no member to abandon. A copy from when a learner had been added does wait for that.
The same holds for a [copy](bug-019-copied-store.md) of a cluster of one that cannot reach its original.

**Test.** `TestCopyFromBeforeTheClusterGrewServesNothingOld`, which is expected to fail.
