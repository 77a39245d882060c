# 4023. After a restore, reads of two indexes counted as one

**Found by** an independent tester.

**How it showed.** A transaction looked up one index with no upper bound, and the next with no lower. In a restored cluster it failed with `permission_denied`, or committed although the second index had been dropped and a row had entered its result.

**Cause.** A restore gave its indexes neighbouring IDs, so their entries' spans touched. Clients and coordinators join reads that touch, and the holder checked only the index at a read's start.

**Fix.** A lookup's span ends short of the next ID, so reads do not touch, whatever the IDs. The holder checks each index that a read overlaps, since older nodes still make the wider spans. So does the search for an import's lost indexes. A restore now spaces its IDs, which also helps older clients.

`Index.Entries` was left as it is: an import that one release began must be continued by the other with the same spans.

**Test.** `TestReadsOfNeighbouringIndexesStayApart`.

**Cost.** None. A Go program that was built with the last release's client is still denied such a transaction in a cluster that the last release restored.
