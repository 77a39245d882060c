# 161. Many calls of `now`, `status` or `range list` took gigabytes

**How it showed.** With 1,500 ranges, 4,000 calls of `Now` took 3.2 GiB and 1,000 of `Status` 4.5 GiB, and almost none was answered. The test's mix ended a node under 1 GiB. Found by an independent trial of the clients.

**Cause.** Each call asks every range, with hundreds of goroutines, and nothing bounded how many did so at once.

**Fix.** They take places: four for `status` and listings, sixteen for `now`, whose other calls wait out the clocks meanwhile. A place comes free after some seconds, so a slow reader keeps nobody out.

**Test.** `TestManyCallsThatVisitAllRangesStayWithinTheCap`.

**Cost.** Further calls wait their turn, and a crowd's `now` may take 0.3 s.
