# 1001. A recovery left a part with reads outside its range

**How it showed.** By reading. Where the only survivor has missed a split, `recover` cuts its replica. A part that wrote within the cut was kept, with all its reads.

A holder forgets a part that is not wholly in its range at the next change of state, and the next holder loads it again. Its keys were unlocked in between, so its writes could land beneath a read (P3).
A split beside it could also have stopped the node, by dividing off a half with no key. Neither was staged.

**Fix.** The recovery drops the reads beyond the cut.

**Test.** `TestPartOfACutRangeKeepsOnlyItsReadsInThatRange`, which looks at the stored part.
