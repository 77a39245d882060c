# 1381. One TypeScript caller's abort sent all calls back to a node that hung

**Found by** the tester of the TypeScript and Go clients.

**How it showed.** Each time that a follower was aborted, the client moved on by one node, and so came back to the paused one.

**Cause.** An abort counted as the node's failure, and nothing remembered which node was silent.

**Fix.** `Nodes` judges a node by its silence alone. It passes over a lost one until a probe finds it back. An aborted call fails with the signal's reason, and no commit is sent before some node has answered, so wrong settings are named and leave no doubt.
In Go, `errors.Is` finds the context's error, and a cancelled call no longer blames a range.

**Tests.** `misuse.test.ts` and `TestCancelledCallSaysSo`.
