# 1334. A forgotten volume ended its node's present life

**Found by** the tester of disks.

**How it showed.** A node started with the disk of an earlier life, while a range needed its present one. It got a new life at once. Its right disk was then of no use, and the range lost 20 acknowledged writes.

**Cause.** Two pieces of code decided whose store was concerned. The check of the ranges (U6) went by gossip, and knew only of present disks and empty ones. The grant went by the table of nodes.

**Fix.** The grant ends no store that has not been checked. It names the store, which is then checked, and is tried again. That also covers an empty disk at an address that gossip does not know.

**Test.** `TestDiskOfAnEarlierLifeEndsNoLifeThatARangeNeeds`.
