# 1838. A lost node's refused connection hid why the survivor did not serve

**Found by** the tester of the operator's tools.

**How it showed.** While a recovery waited for another survivor, two of six runs of `status` named only a refused connection.

**Cause.** A client that reaches no cluster showed the latest failure of any endpoint.

**Fix.** The answer of a node that took the call goes first.

**Cost.** None.

**Test.** `TestNodesOwnReasonIsShownBeforeALaterFailureToConnect`.
