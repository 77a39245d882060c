# 246. Updates that also wrote a lost range starved the writers of a served key

**How it showed.** Found by an independent trial, with two of five nodes killed. Beside 16 callers whose `Update` read and wrote a served key and wrote a lost one, a `Put` of the first waited for as long as their deadline.

**Cause.** Such a commit kept its place at its anchor until that expired, and then conflicted. Each conflict made the next run's locks and place last longer, and the runs kept their age, so they took the key from each other.

**Fix.** If the node is already looking for the holder of a part's range, the attempt gives up its place and sends that part ahead alone.
And after a lost run that took 500 ms or more, other than the first, `Update` waits until every range that it wrote has answered. It has no lock meanwhile.

**Result.** In the trial's scene, run once with deadlines of 30 s, the slowest `Put` beside 16 callers took 0.9 s, from 29.9 s. With two locks it took 2.0 s.

**Cost.** One request to each written range after such a run. An attempt that begins during a failover takes one more round. Until its node has missed the range, each commit still keeps its place for 500 ms.

**Test.** `TestUpdatesThatWriteALostRangeStarveNoWritersElsewhere`.
