# K67. A run saw one commit, but not another that was no later

**Found by** the checker of a record of requests, in seed 12205. It was excused by reading alone.

**How it showed.** A replay saw one commit, and missed another with the same timestamp. No timestamp has that state. The run was thrown away.

**Cause.** It is now staged. The replay reads its hottest key early, while that commit still waits for another range, and its other keys as of that moment.
A write of one of those then commits, and the first commit gets its timestamp afterwards. Which of the two is higher, or whether they are equal, plays no part.

**No fix is needed.** The run sees what the early commit makes of a snapshot, as P2 says. Nothing comes out of it, whether it writes, only reads or fails: its other reads no longer hold at that commit's timestamp.

**Test.** `TestRunThatSawOnlyTheLaterOfTwoCommitsIsThrownAway`.
