# 1407. Transactions that only added failed with a conflict

**Found by** the tester of transactions.

**How it showed.** With 12,000 callers, or 1,024 and a node's stop, commits that had read nothing were told that what they read had changed.

**Cause.** From 4,096 parts in a range, a new add waits for any part of its counter. That was often a written part, which as a blocker means a lost read.

**Fix.** The add waits only for a part that is not written. The limit guards against overflow, and the sum of a written part is known.

**Cost.** None.

**Tests.** `TestAddBesideTheMostSharersDoesNotConflict`.
