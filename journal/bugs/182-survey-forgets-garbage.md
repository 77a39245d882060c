# 182. A survey could forget garbage, so a full disk stayed full

**How it showed.** `TestSpaceOfAFewLargeEntriesComesBack` failed once under the race detector, on a busy machine. A survey had begun in the midst of its erasures.
With that made to happen, 8 MB of 20 stayed on a full disk, until something else was erased.

**Cause.** Two holes in the fix of [bug 164](164-collected-space-stays.md). A slice that was rewritten for what the runs cancel kept what only the buffers cancel, and called for no further survey.
And each slice was tried with the runs of the step's start but the buffers of the moment, so erasures that were flushed in between were in neither.

**Fix.** Such a rewrite calls for another survey. A step has one view, and begins again if that is not of its tree.

**Tests.** `TestSpaceComesBackThoughOnlySomeErasuresWereFlushed` and `TestSurveyMissesNothingThatIsFlushedBesideIt` each fail without their part.
