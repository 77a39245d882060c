# 1790. A job's task was given up while a sound node was still untried

**Found by** `TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook`, in a process that was paused for up to 1.5 s again and again. In 5 of 40 runs, a restore after `recover` failed with "node 3 cannot be reached".

**Cause.** A node that had failed was shunned for 5 s. If the next try took longer, the task went back to it, and used up its three attempts on the two lost nodes. The test's patience is 1 s; with the default, this mostly cost time.

**Fix.** A node that fails while a task is under way stays shunned for that task. It goes to nodes that have not failed, and then to the one whose failure is the oldest.

**Test.** `TestTaskThatFailsSlowlyTriesEveryNodeBeforeAnyAgain`.

**Cost.** None.
