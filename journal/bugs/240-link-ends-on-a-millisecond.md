# 240. A link could end on a whole millisecond

**How it showed.** Suspected in an independent review after [bug 177](177-position-on-a-millisecond.md), and shown with a coarse clock.

**Cause.** `backup changes` gives links' ends as positions, and a feed does not check one that is a whole millisecond (F3).

**Fix.** Such a link ends a nanosecond later. It costs nothing. Links that are stored keep their ends.

**Test.** `TestLinkNeverEndsOnAWholeMillisecond`.
