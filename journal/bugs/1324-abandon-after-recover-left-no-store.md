# 1324. After `recover`, a `node abandon` of the survivor left no usable store

**Found by** the tester of the operator's tools.

**How it showed.** The two lost nodes came back while the survivor was down, and `status` offered to abandon it. When it started, all three gave their stores up, and `recover` refused each.

**Cause.** Each side had ended the other's lives, and each believed the other's gossip.

**Fix (R22).** Gossip names its sender, and lists the stores that recoveries gave up. Nothing from such a store is merged, so the recovery stands, and the lost nodes set their data aside.
If two recoveries gave each other up, neither can be preferred: both nodes exit with their stores untouched. `recover` takes stores that were given up, if all the surveyed ones are.

**Cost.** Settings that only the lost nodes had heard of no longer come back with them.

**What that left** was a node that is in no such list: see [1564](1564-unknown-lost-node-was-believed.md).

**Tests.** `TestRecoveryStandsThoughTheLostNodesAbandonItsSurvivor`, `TestNodesThatWereRecoveredWithoutEachOtherKeepTheirStores`, `TestRetiredStoreIsRecoveredFromOnlyIfNoOtherIs`.
