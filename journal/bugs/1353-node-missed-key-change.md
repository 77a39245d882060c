# Bug 1353: one node that missed a change of the key failed backups and restores

**Seen as** `permission_denied` from the third of all jobs that began on that node. Found by the tester of access.

**Cause.** To see whether a failure was its own, a node read the file `owner`, which stays under the first key. It found itself sound, and kept the job.

**Fix.** The nodes compare themselves on the very file whose key was lacking. They also each ask every server of a striped URL, where they had asked only the first.

**Cost.** One more request to each server, after a failure.

**Test.** `TestJobsGoOnWithoutANodeThatMissedAChangeOfTheKey`.
