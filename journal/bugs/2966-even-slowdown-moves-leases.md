# 2966. A sudden slowdown of all links can move leases

**Open.** It costs failovers that gain nothing.

**Found by** `TestEvenlySlowClusterMovesNoLease`, which failed in one run of three with `quick_failover` on. It now has that off around its slowdown.

**Cause.** A link that turns a hundred times slower at once is silent for a moment, until [permits](../decisions/permits.md) have grown with it. Followers take that for the holder's silence, though all their peers are as late.

**Test.** `TestSuddenEvenSlowdownMovesNoLease` adds 100 ms to links of 1 ms and makes syncs take 300 ms, under 100 commits a second, up to 20 times. Each of ten seeds moved leases within five slowdowns, and 10 of their 20 slowdowns did.
With `quick_failover` off, ten moved none. Nor did thirty in an idle cluster without levelling.

**Considered, and not built.** A follower could hail the other follower too, and give the holder several times that round trip. Against delays as uneven as the test's, that needs a factor of about six.
A busy store's round trips reach 20 ms in a failover, so each real one under load would then begin later, to spare a rare one that only costs time.
