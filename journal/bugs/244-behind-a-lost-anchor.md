# 244. An attempt behind a part with a lost anchor kept its keys

**How it showed.** Found by reading, as the rest of [bug 229](229-lost-range-holds-up-others.md). In simulation, a get in a healthy range took 10.5 s.

**Cause.** An older attempt waits for a younger part, which its anchor soon bars. If that range is lost, nothing does.

**Fix.** An attempt yields to a part that is still there 3 s after it should have been barred. It then waits alone, with no other part.

**Cost.** Until then it waits as before, once for each such part.

**Test.** `TestTransactionBehindAPartWithALostAnchorKeepsNoKeysElsewhere`.
