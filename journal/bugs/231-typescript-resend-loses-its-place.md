# 231. A TypeScript write starved behind a queue of over 5 s

**How it showed.** Found by an independent trial. Beside 130 callers that took turns on a key, a TypeScript `put` never committed, where the command's took 7 s.

**Cause.** A commit that waits its turn sends nothing, so the client sent it again after `nodeTimeoutMs`. Each copy was the youngest in the queue.

**Fix.** A copy that follows an unanswered one names a lock owner, whose age is that of the first. The API's page tells other callers to do the same.

**Not taken.** Doubling the timeout would leave a call only three nodes to try in its 30 s.

**Cost.** That age comes from the caller's clock, so one that is ahead waits that much longer.

**Test.** "a put keeps its place in a queue that is longer than a node may be silent".
