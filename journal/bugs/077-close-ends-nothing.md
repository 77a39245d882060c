# 77. `Close` ended neither retries nor calls of administration

**How it showed.** Of 1,000 calls to a cluster that was down, most were still waiting 5 s after `Close`. `Status` on a closed handle ran until its context ended. Found by review.

**Cause.** Both waited on the caller's context alone.

**Fix.** They wait on `Router.WhileOpen`.

**Test.** `TestCloseEndsTheCallsThatWaitForARetry`, `TestAdministrationFailsOnAClosedHandle`.

**Cost.** One context for each retry.
