# 108. A TypeScript follower gave up during an outage

**How it showed.** It failed after `timeoutMs`, although the manual says that a follower waits. An independent review of the clients found it in the code, and the test then showed it.

**Cause.** Its retries had the deadline of an ordinary call.

**Fix.** After its first line a follower has none, and ends only by its signal or a lasting error.

**Test.** "a follower waits out an outage that outlasts the timeout", in `retry.test.ts`.

**Cost.** None.
