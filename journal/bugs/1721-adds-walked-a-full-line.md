# 1721. Each add that met a full line walked all of it

**Found by** the tester of the core, after the fix for [bug 1403](1403-crash-jammed-a-shared-counter.md).

**How it showed.** 3,072 callers added to a counter, and another range's holder was killed. The failover took 2 s, but the counter's gets and adds waited 3.1 to 3.9 s, after four kills of six.

**Cause.** Behind the dead node's parts, the line reached its limit of 4,096. To find the last part, each try of each add looked at them all, under the lock that they need to be written.
So did each get of the counter, and each add from its own range.

**Fix.** The line is in order, so all three look from its end.

**Checked.** In six kills, on four cores of a crowded machine, gets waited 1.7 to 2.6 s, and the old rate was back within 3 s of the kill. The slowest add took 2.3 to 2.9 s in five. In one it took 3.9 s, which was not traced.

**Cost.** None.

**Test.** `TestAddThatMeetsAFullLineLooksOnlyAtItsEnd`.
