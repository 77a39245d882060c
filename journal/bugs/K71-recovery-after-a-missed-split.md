# K71. `recover` from a survivor that missed a split had not been staged

**Found by** a reading of [bug 1001](1001-part-read-past-a-recovered-range.md), whose two harms were never shown.

**Tried.** The tester of power loss and full disks staged it on four real nodes. One died with prepared parts, its range split between their writes and their reads, and two others were lost. In 4 runs of 4, no read changed its answer and no node stopped.

**Limit.** The scene passed 4 of 4 with that bug's fix taken out too. So only `TestPartOfACutRangeKeepsOnlyItsReadsInThatRange` guards the fix, and the harms have still not been seen.
