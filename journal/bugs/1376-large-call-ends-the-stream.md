# 1376. A transaction of too many rows ended the whole stream

**Found by** the tester of the Python and Java clients.

**How it showed.** 300,000 deletes to a small node ended as `outcome_unknown` after 30 s, and another thread's transaction failed with them.

**Cause.** The node took room for a whole message before it knew the calls in it, so it could refuse only the stream.

**Fix.** Rows are checked call by call. Calls that get no room, for their rows or their bytes, are skimmed for their ids without being held, and each is refused.

**Tests.** `TestCallOfTooManyRowsIsRefusedAlone` and `TestSkimKeepsWhatARefusalNeeds`.
