# Bug 21: two old disks, all disks put back, or a machine resumed with its memory

Found by review, from the limits of P9.

| Case | Now | Why no more can be done |
|---|---|---|
| Two old disks | Both are in doubt, so nothing is elected without the third, and the longest log wins. A write that the third has is kept. If it remembers more of both, it refuses them, and the range has a lost majority | A write that only those two had is on no disk. If the third heard nothing of it, all three disks are just what they would be had it never been made |
| All disks put back | A backup chain notices, and starts a new one (B10) | The cluster is, in every bit, one that was switched off at that moment. Only a witness outside can tell |
| Resumed with its memory | Every heartbeat echoes the position that its sender has heard, and a store that is behind that sets itself aside | Until then it is a node that was paused, to itself and to a peer that heard no more of it. Doubting every pause would make a stall beside a dead node need an operator, and a restored clock shows no pause at all. A peer that is out of reach until the store's position has caught up cannot tell either |

**Tests.** `TestTwoOldDisksAreNoticed`, which is expected to fail. Also `TestTwoOldDisksLoseNothingThatTheThirdHas`, `TestStoreThatWentBackWithItsMemoryStops`, `TestBackupStartsAfreshOnceAllDisksArePutBack`.
