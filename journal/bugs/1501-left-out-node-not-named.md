# Bug 1501: a backup did not name the node that it had done without

**Seen as** one failure of `TestJobsGoOnWithoutANodeThatCannotUseTheStorage`, under the race detector on a busy machine. The node had logged its refusal, but the link's `without` was empty.

**Cause,** by reading. The dispatcher kept the result of whichever of a node's tasks ended last. One with nothing to store succeeds anywhere, and so erased the failure of a task beside it.

**Fix.** Only a task that began after a node's last failure clears it.

**Cost.** None.

**Test.** `TestTaskThatWasUnderWayDoesNotClearItsNodesFailure`.
