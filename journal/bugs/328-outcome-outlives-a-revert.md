# 328. Just after `recover --whole`, a reverted transaction was still called committed

**How it showed.** On a busy machine, the repeat of a reverted transaction under its own ID returned the old timestamp, and wrote nothing.

**Cause.** The revert deletes such outcomes in transactions that its record's range decides. Their parts in the outcomes' range apply after the commit has returned, and the node could open before that.
The look-up of an outcome waits for no part, since a transaction writes its outcome in the range that decides it.

**Fix.** Before it is done, the revert scans the outcomes once more, which waits for those parts. A restore deletes outcomes too, but the range's state hides them from its commit on.

**Test.** `TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd`. With eight copies at once on four cores, about one run in four failed without the fix, and none of 40 with it.
