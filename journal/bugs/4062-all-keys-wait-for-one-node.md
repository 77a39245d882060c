# 4062. After a stop of all nodes, one missing node can stop all keys (open)

**Found by** an independent tester.

**How it showed.** Seven nodes were stopped with SIGTERM, and all but the last were started. That one had a replica of the cluster's own tables. No range took a write, even with all its nodes running.

**Cause.** No key is served without a run, and `Gossip.draw` reads the cluster's own tables before one begins. After a stop of all nodes, that range can wait for the node that stopped last.

**Why it is open.** A run could begin on the word of most members and most of the tables' replicas. It must then still begin after every time that an earlier run gave, which is not worked out.

**Test.** `TestRangesServeAfterAPlannedStopThoughANodeOfTheTablesIsMissing` is expected to fail.
