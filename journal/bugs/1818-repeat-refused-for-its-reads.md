# 1818. The repeat of a restored commit failed with `not_covered`

**Found by** a tester of the fix for K16.

**How it showed.** All disks were put back and a backup was restored. The repeat of a one-shot with an own ID and a `read_timestamp` then exited 1, though its writes were live.

**Cause.** The new check of that time came before the look-up of the ID's outcome.

**Fix.** If the time is refused, the outcome is looked up first. A repeat gets it, or `too_old` if it may be lost.

**Test.** `TestRepeatOfARestoredCommitSucceedsThoughItsReadsAreOfALostTime`.

**Cost.** One more request before such a refusal.
