# 260. Bursts that were each worked off counted as a backlog that grows

**How it showed.** `TestBurstOfCommitsAcrossRanges` failed now and then with `overloaded` when short of CPU. Timings showed one such failure in a burst of only 1,000, 0.4 s after the last had ended.

**Cause.** A client looks at its backlog twice a second. If bursts come at nearly that pace, each look falls earlier in its burst than the last, and finds more calls waiting.
Four such looks were taken for 2 s of growth, though the queue had been empty between them.

**Fix.** A backlog is shed for its growth only if it has stood through all four steps. A window says when a call has found it empty.

**Cost.** Shedding can begin up to 2 s later if an overloaded client's queues are all emptied once.

**Test.** `TestBurstsThatAreEachWorkedOffAreNotShed`, and `TestBurstsThatPileUpAreShed` for the other side.
