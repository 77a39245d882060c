# Bug 1503: one node's hung `credential_process` failed a backup, if the others' took 3 s

**Seen as** `unavailable`, though two nodes worked. Found by the tester of the fix for [bug 1351](1351-hung-credential-process.md).

**Cause.** The other nodes had 2 s to show that they could use the storage, and first had to fetch a key.

**Fix.** After that kind of failure they also get the 20 s that the program may take.

A program that was ended also left its children, once for each try. It now has a process group of its own, unless there is a terminal at which it may have to ask.

**Cost.** Such a job moves up to 20 s later.

**Tests.** `TestJobWaitsForAnotherNodeToFetchItsKey`, `TestCredentialProcessThatIsEndedLeavesNoChild`.
