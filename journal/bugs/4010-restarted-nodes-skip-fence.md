# Restarted nodes of a fenced primary took writes

**Found by** an independent tester.

**How it showed.** Two nodes were killed and the third frozen during a takeover. The third woke, and the others were started. They acknowledged 2 to 14 writes.

**Cause.** A node that joined a run older than 10 s did not look, since the policy came with the run. But the one node that had seen the fence had no majority to store it.

**Fix.** Gossip carries the backup URLs with the run, so a node that joins looks there without the cluster's tables. So does one that has stood still. It also carries a fence that any node has seen.

**Test.** `TestNodesThatJoinTheRunOfAFencedPrimaryTakeNoWrite`, `TestGateHeedsAFenceThatAPeerHasSeenUntilThePolicyEndsIt`.

**Cost.** While a backup's storage is down, a restarted node holds back writes to its leases for up to 3 s. Each exchange of gossip has the URLs.

**Limit.** A look takes three or four requests, and all must end within 3 s. With 700 ms for each, 6 of 16 seeds gave up and took writes, as beside storage that is down. With 400 ms, none of 40 did. The test's third case has that delay, since its planted bug was otherwise missed by chance.
