# 3122. A wait could time out though a version had come in time

**How it showed.** In the outside check of the promises, a wait said that no version had come, though one was acknowledged 81 ms before its timeout. No version was lost: the next wait gave it.

**Cause.** The wait looked at its timeout after each read. So a slow read that had begun before the timeout counted as the last one.

**Fix.** It looks before the read. Waits through the gateway share that code.

**Test.** `TestWaitGivesAVersionThatCameJustBeforeItsTimeout`.
