# Bug 129: a store that a move had left behind ran on for good (open in part)

**Seen as** gets that failed with "node 3 has not answered" while `status` was healthy, after the machine that a node had moved from booted again.
Found by an independent tester of the fix for [bug 19](bug-019-copied-store.md).

**Cause.** The peers' verdict and their echo go by heartbeat, and they keep their connection to the store that won. The loser's gossip still works, and takes the address back.

**Fix.** A store that no peer has accepted, and that the table of nodes has at another address, asks there. If the same store runs there, it exits and leaves its files.

**What remains.** An original that was running, and paused or cut off while its copy took over, has registered already and never looks. Nor does a copy with the same
advertised address. The whole fix is to send the verdict back on the stream that the heartbeat came by, as is done for a superseded life. That was not tried.

**Tests.** `TestStoreThatWasLeftBehindByAMoveExits`, and `TestOriginalStopsOnceItsCopyHasTakenOver`, which is expected to fail.
