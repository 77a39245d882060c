# 280. Small gRPC requests of many empty items ended a node

**How it showed.** Found by an independent trial. 3,000 streams with the `read` role each sent a feed's question of 60 KB, with 30,000 empty items. A node capped at 1 GiB died in 9 s, in 2 runs of 2.

**Cause.** Requests outside the KV service were bounded by their size alone. Each of these took about 2 MB once decoded.

**Fix.** A method that needs only small requests may have 1 MiB of those over 512 bytes in use, until each is answered. More are `overloaded`, which a feed tries again. The same scene then left the node alive at 596 MB.

**Cost.** About 430 feeds over 120 stores can write their receipts through one node at once.

**Test.** `TestOnlySoManyRequestsOfAMethodAreInUse`.
