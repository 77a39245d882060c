# 2680. A pause of Python's blocking client could last for ever

**How it showed.** On a crowded machine, one of 200 puts that began together was still waiting 30 s after its deadline. 75 more runs of that test passed.

**Cause.** The client waited in `SimpleQueue.get`. On a new queue, CPython 3.11 first takes the free lock and then works out the time that is left. If the thread has lost its core meanwhile, that is negative,
which it takes for no limit. The pause before a second try is under 2 ms, and nothing else ends it. `7f87533c` waits in the same way.

**Fix.** It waits for a plain lock, which a signal's handler cannot upset either.

**Test.** `ShortWaits`, whose waits of 0.1 µs hung before.
