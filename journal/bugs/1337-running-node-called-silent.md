# 1337. `status` said that a running node with an old disk did not answer

**Found by** the tester of disks.

**How it showed.** One of three nodes was down, and another had found its disk old and was waiting to rejoin. `status` had the same words for both, though only the first one's return could help.

**Cause.** It asked for a member's store, and took the lack of one for silence.

**Fix.** It asks each silent member's address who is there, and passes on why that node runs no store, or that it is of another cluster. A node that waits to rejoin also says why it was last refused.

**Cost.** Up to 300 ms more for a status with a node out of reach.

**Test.** `TestStatusTellsANodeThatRunsWithoutItsStoreFromASilentOne`.
