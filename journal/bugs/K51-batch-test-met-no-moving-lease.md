# K51. The test of a batch's hints no longer met a moving lease

**Found by** a reading of the [changed tests](test-changes.md). `TestBatchAnswersEachCallAndHintsAtTheHolder` had failed in 47 of 180 runs, and its leases were then kept in place.

**Cause.** It requires one holder over three streams' answers, which is true only while the lease stays.

**Fix.** `TestBatchAnswersWhileTheLeaseMovesAndItsHintsFollow` moves the lease nine times, beside the balancer. Each stream must read what another has just written, and all hints must come to name the new holder. It found no fault in the product.
