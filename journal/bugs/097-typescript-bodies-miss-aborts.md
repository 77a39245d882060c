# 97. The TypeScript client could neither time out nor close a response

**How it showed.** On Node.js 20 and 22, a feed or a scan on a paused node hung with no failover, and its signal did not end it. Followers that ended by
`break` kept their slots, until every node refused every feed. Found by an independent trial of the clients.

**Cause.** The client only aborted its request's signal. With `redirect: "error"`, these versions' `fetch` stops passing that on to the body after a garbage collection.

**Fix.** Each step ends by itself when its time is up or its signal fires, and the body is cancelled by hand. Redirects are `manual`; one is no node's answer.

**Test.** "a body that ignores its signal is still given up and closed", in `retry.test.ts`.

**Cost.** None.
