# 199. One old disk and a leftover replica formed a second majority

**How it showed.** Found by an independent trial, as stale reads and acknowledged writes that were lost, with no operator's command. A range on A, B and X went on without X, and later B's disk was replaced and rebuilt.
Then X came back with its old replica, A with a copy from that time, and the other nodes crashed. A and X elected a holder.

**Cause.** Where one voter is lost, the other two are taken at their word (R6). That was applied to a descriptor which the range had left long before, with the help of the very store that was lost later.

**Fix.** A loss excuses no disk that has gone back since. A candidate knows of a loss only from its member table, and the table that brought the news also shows how far each store had come by then (F4).
So it holds each voter's lineage, its own too, against that table. The record that ends a life carries the latest `went_back` that its author knew of, and excuses disks up to that one. Nothing rests on which message comes first.
Otherwise the range waits, and `status` names the node. `node abandon` gives the operator's word again, and leaves a later life alone if that is running.

| Not taken | Why |
|---|---|
| Only `node abandon` excuses | One of a month ago has the same flaw, and a power cut during a repair would need an operator |
| The excuse ends once the lost store has no ranges, or counts only for nodes that were up at the loss | X can learn of the loss while it still has its leftover |
| Ask all members but one for later descriptors | It waits for a dead zone |
| Refuse if the directory has later ranges | That races with gossip, and a restart forgets it |
| Each voter judges itself | It needs a mark in each vote, since a voter may not have heard yet |

**Limits.** For a disk that ran only a moment after its copy, see [bug 216](216-disk-that-ran-for-a-moment.md). One that ran only earlier releases since leaves no sign. A node that is granted a life after such a disk was found excuses it too, though that takes a cluster
that serves, whose holders remove leftovers within seconds.

**Cost.** If two disks of a range are put back to before its third was replaced, it now needs `node abandon`. A member's record has one more field, which is empty until a disk is put back. Earlier programs ignore it.

**Tests.** `TestOldDiskAndLeftoverReplicaMakeNoMajority`, `TestOldDiskAndLeftoverReplicaGoOnAtTheOperatorsWord`, `TestDisksThatGoBackToBeforeAThirdWasReplacedWaitForTheOperator`.
