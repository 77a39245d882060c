# 4310. Gets of large values in a long chain end `backup serve`

**Open.** It has no test yet.

**Found by** an independent tester, who tried the fix of 4043. `901ef8be` has it too.

**How it showed.** A chain had 170 links, and each wrote the same eight values of 1 MB anew. A server of 1 GiB ran out of memory under 8 or 16 callers. One caller passed, and so did 16 on ten links.

**Cause,** by reading. `Cache.Get` copies the key's version from every link, and keeps them all. `getsAtOnce` counts gets, and not their bytes.
