# 99. A TypeScript scan hung for good if its signal fired between two rows

**How it showed.** On Node.js 20 and 22, a scan of 100 kB that was aborted while its consumer worked neither yielded nor ended. Found by an independent trial of the clients.

**Cause.** If the whole answer has come but is not all read, these versions' `fetch` neither closes nor fails the body, and the client counted on one of those.

**Fix.** That of bug 97: a step ends by itself once its signal has fired.

**Test.** That of bug 97.

**Cost.** None.
