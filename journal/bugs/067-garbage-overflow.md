# 67. The estimate of garbage overflowed near 1 TB

**How it showed.** Found by review. 100 GB of garbage counted as 8 GB, so compactions left it.

**Cause and fix.** Erasures were multiplied by bytes in 64 bits. That is now done in floating point, as the tree's other estimates are.

**Test.** `TestGarbageOfALargeTree`.
