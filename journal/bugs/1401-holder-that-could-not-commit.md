# 1401. A holder that could send heartbeats but no entries kept its leases for ever

**Found by** the tester of the core.

**How it showed.** One of six nodes lost packets over 1,400 bytes, or its peers could open no new connections to it. Each of its ranges stopped at its first large write, until the fault ended.

**Cause.** A lease rests on heartbeats alone, which are small and have a connection of their own.

**Fix.** A holder steps down once its entries have waited for 5 s with no follower gaining ground, if the other voters are a majority.
That alone failed where the releases were stuck behind the entries: the followers went on backing it. So if it backs no successor a second later, its store lets their support lapse.
The node then counts as slow for a minute, so `status` names it and no lease is moved back.

**Cost.** The range stops for 5 to 8 s, and again whenever the node's probation ends while the fault lasts. Each MiB that the store is replicating adds 2 s, up to a minute, so that a slow link is not taken for a dead one.
An entry that needs longer than that to reach any follower now costs its holder the lease.

**Tests.** `TestHolderThatCannotCommitGivesWay`, `TestNodeThatCouldNotCommitGetsNoLeaseForAMinute`. `TestHolderWaitsLongerForLargeEntries` guards the patience.
