# 306. The `--cache` that the manual advised got the node killed

**How it showed.** The manual said that a 25th of the store holds its indexes. A node with a 30th of its data as memory was killed by the kernel within 10 s.

**Cause.** Nothing compared the flag with the node's memory, and the default of 256 MiB made every large node set it.

**Fix.** The default is a quarter of the memory, and over half is refused. The cache of rows takes all its memory at its first use, which several nodes on a laptop
could not afford. So by default its share follows the store's size, and the rest goes to indexes, which take only what they need.

**Test.** `TestTheCacheIsSizedFromTheMemoryAndMustFitIt`, `TestTheCachesSharesFollowTheStoresSize`.
