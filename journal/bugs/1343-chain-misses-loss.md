# 1343. `backup changes` took a cursor of lost history, if the nodes had restarted in it

**Found by** the tester of feeds.

**How it showed.** The nodes were restarted once after their disks were copied. A cursor from then on passed the link that was made after the disks were put back.

**Cause.** The cursor named each store's third start, and the link only the first and a new second. Nothing matched, so nothing counted as lacking.

**Fix.** A store also lacks a run if a link that was made after the run began names only earlier starts or lives of its node (F6). A cursor says by when its runs had begun, since a scan of the past gives one that is younger than its link.

**Cost.** 12 more characters in a cursor. One that `c0f6c2cb` gave for the past, after restarts, is refused by the chain. The cluster still takes it.

**Tests.** `TestChainRefusesACursorOfLostHistoryInWhichTheNodesRestarted`. `TestChainTakesACursorOfThePastThatWasGivenAfterARestart` guards the other side.
