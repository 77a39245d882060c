# 1345. A polled feed's cursor lost its proof as disks were replaced

**Found by** the tester of feeds.

**How it showed.** A consumer polled a quiet span while two of three disks were replaced. Its cursor came to name one store, and passed after all disks were put back.

**Cause.** A feed dropped the stores that were gone, and left it to its next period to name their successors. A poll has no next period.

**Fix.** Cursors go on naming such runs until every range has been asked for its voters, which the feed does before it resolves the period (F3).

**Cost.** None: the request to each range comes one period sooner.

**Considered.** A flag in the cursor would have the next poll ask. The cursor that carries the flag would still be too weak.

**Tests.** `TestPolledCursorShowsALossAfterDisksWereReplaced`.
