# 2760. A program's own retries could starve at a hot key

**Found by** timing transfers through `Begin` in the simulator: the longest took 2.4 s, where a turn of each caller took 0.2 s.

**Cause.** A transaction that read a warm key first lost it while it queued for the hot one. Its retry had no age, and so queued as long again.

**Fix.** The retry [takes over the age](../decisions/retries-by-hand.md) of the transaction that lost.

**Test.** `TestRetriesFromBeginKeepTheirPlace`.
