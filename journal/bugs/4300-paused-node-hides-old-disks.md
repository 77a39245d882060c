# 4300, 4301. A node that was out of touch hides that the others' disks went back

**Open.** Found by an independent tester. The last release has 4300 too.

**How it showed.** One node was paused. The others' disks were copied, and later put back, and the paused node then went on. `status` was healthy.

- 4300: the paused node was a voter of the cluster's own tables. Eight imports that had been aborted after the copy were `held` again, and all committed. Putting the third disk back afterwards changed nothing.
- 4301: the paused node had no replica. A scan as of a time after the copy, with its stamp, gave the older value, and a revert to that time wrote it.

If the paused node is killed and started again, all of these are refused. In simulation a node that is cut off does the same as a paused one.

**Cause.** A node that has not stopped is taken as proof that the cluster's history went on, though it was out of touch and saw nothing. It hands its run's ID to the restarted nodes, and stamps and `ProveTime` go by that alone. Imports have a second guard, but `TablesUpSince` takes one voter's word, and `learnUpSince` spreads it. Beside a paused node of protocol 6 only some come back, presumably those that it began; see [4068](4068-replacement-aborts-imports.md).

**What a fix would take.** A node may vouch only for the time in which it was in touch. One that has lost the members' lease would offer its run and its `upSince` only to nodes that have not restarted since, and restarted nodes would draw a new run. That is more than a few lines. Today a run outlasts a partition on purpose, and a pause of a whole cluster, or of one node beside a restart, would then fail held imports and transactions. Nodes of earlier releases would go on vouching, so it needs a new protocol.

**Until then,** end every node's process before any starts on a copy. The guarantees state that as an assumption.

**Test.** `TestAbortHoldsIfDisksGoBackBesideANodeThatIsOutOfTouch` is expected to fail. 4301 has no test of its own.
