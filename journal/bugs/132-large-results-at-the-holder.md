# 132. Small transactions with large results ended a capped node

**How it showed.** 100 HTTP callers each sent an own ID and 15 gets of 1 MiB, and gave up after 10 s. Under `ulimit -d` of 1 GiB a node ended in 5 of 6 runs, mostly just after the callers left. Found by an independent trial of the fixes of bugs 46 and 50.

**Cause.** Only the node that a caller came through made room for the answer. It gave the room to the next caller as soon as one left, though the commit went on at its coordinator. So a crowd that left together let all its commits run at once, and so could many nodes. Besides, that limit counts a stack of 8 MiB for each thread, which the project's own tests had made small.

**Fix.** A transaction that may have large results takes a turn for them where it is coordinated, and at each part's holder. The cap allows for the stacks. The trial's script then passed twice on six cores. On 32 it passed with 12 MiB to spare before the stacks were allowed for.

**Test.** `TestSmallTransactionsWithLargeResultsTakeTurnsAtTheirHolder`, `TestCapLeavesRoomForTheStacksOfManyCores`. A test on nine real nodes ended none without the fix, so it was not kept.

**Cost.** Such transactions take turns: about 64 MiB of results for each stage of a node by default. Under `ulimit -d` of 1 GiB with stacks of 8 MiB, a node with over eight cores takes smaller transactions than before.
