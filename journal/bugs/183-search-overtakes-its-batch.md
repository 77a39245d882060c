# 183. The search for deleted keys could overtake their batch

**How it showed.** `TestFirstScanBehindDeletedRowsIsShort` failed once under the race detector, on a busy machine. No answer was wrong: the first scan had to walk some deleted keys.

**Cause.** A search began at a batch's first sample, while the batch's later keys were still being taken out of the known spans, as all written keys are. If the search got there first, they undid what it had found.

**Fix.** A batch hands over its samples after its last key.

**Test.** The same. With a pause before each of the batch's last 100 keys it failed, and passes now.
