# 1830. A recovery served the rows of a replica that was known to be wrong

**Found by** the tester of the operator's tools.

**How it showed.** `range check` found a wrong value on one node, and the other two were then lost. `recover apply` said nothing of it. The range refused all requests for up to ten minutes, and then served the wrong value with a healthy status.

**Cause.** A survey left out the store's findings. The recovered range waited, as [K15](K15-odd-replica-served.md) has it do, until the next comparison. In that, its only replica was a majority.

**Fix.** A survey has each replica's odd keys, and `apply` refuses a plan that goes on from any, naming them. With `--odd-rows drop` it plans as if the replica lacked those keys, so they come from another survivor or start empty for a restore.
With `--odd-rows keep` they are served from the start. Neither can be the default: one deletes rows that may have no other copy and are mostly right, and the other gives a wrong answer.
The finding ends only after the store's change is durable, and a plan that follows an interrupted one asks again.

**A first try** kept a replica whose keys were all dropped. It overlapped the empty range, and the node panicked.

**Cost.** One more choice in such a recovery. Dropping rules out `--whole`, like any range that starts empty, and is refused for the cluster's own keys.

**Tests.** `TestOddRowsAreDroppedForARestore`, `TestOddRowsAreServedOnTheOperatorsWord`, `TestPlansWithoutOddRows`, `TestReplicaThatIsOddInAllItsKeysIsRemoved`.

The tester of this fix found [1951](1951-status-named-a-dropped-replica.md).
