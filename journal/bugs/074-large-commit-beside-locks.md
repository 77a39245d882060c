# 74. A large `Update` beside locks stalled other ranges

**How it showed.** An `Update` of 200,000 keys, of which others had locked 8,000, held up a write to another range for 12 s. Found by review.

**Cause.** For each locked key, the holder searched all the transaction's reads, under a mutex that the store's loop needs too.

**Fix.** It works out once which writes were read, in whatever order the reads come. The same kind of search had limited a commit's places in the queue to
128 keys, so that one with more locks lost them. That limit is gone.

**Test.** `TestLargeCommitBesideManyLocksTakesLittleTime`.
