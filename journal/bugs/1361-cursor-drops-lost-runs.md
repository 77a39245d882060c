# 1361. After 15 restarts of one node, a cursor of lost history was accepted

**Found by** the tester of upkeep.

**How it showed.** A consumer of lost history polled the chain while one node kept restarting. From the 15th restart on, the cluster took its cursor.

**Cause.** Each link added a run to the cursor, and none went. Beyond 16 spare runs, the encoding dropped those of the later nodes, which were the ones that showed the loss.

**Fix.** A chain drops the runs that a link shows to be part of its own history. The encoding drops none in silence: a cursor with more than 135 runs, and more than 15 spare, is marked and refused.

**Cost.** Among 120 nodes, a cursor from within a period is refused if more than 15 of its disks were replaced since the feed last ran.

**Tests.** `TestCursorFromAChainDoesNotGrowWithRestarts`. `TestCursorOf120NodesIsAtMost4KBAndAKey` now requires that refusal, where it required the silent cut.
