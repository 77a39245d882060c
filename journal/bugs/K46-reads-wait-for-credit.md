# K46. Reads wait for credit when a busy node's link turns slow

**Found by** a run on the fleet, as [bug 1231](1231-reads-queue-before-a-slow-link.md). **Open.**

**Cause.** A log of the node's credit confirms it. Unused credit had fallen to four times what the client used, about 160 calls. The longer round trip needed over 1,000.
Commits then took 100 ms, which counts as half of full pressure, so the credit took half a second to grow that far.

| Tried; five runs each | Slowest read, s (0.64 before, in one run) | Otherwise |
|---|---|---|
| Credit rises at once | 0.18 to 0.35 | At least four of the model's tests of overload fail |
| Unused credit stays at 32 times the use | 0.10 | The model's tests pass |

The second ends the wait, but lets each sender flood a node with eight times as many calls before its credit is cut. Unused credit has [caused overload](../decisions/overload.md) before.
So it should go in only once `test/overload` and the benchmark of many senders have passed with it on a quiet machine.
`test/overload` passed twice with it, on eight cores of a crowded machine. Its capacity varied from 4,200 to 13,100 calls a second, so that shows no margin. The benchmark has not been run.

**Test.** `TestReadsAmongTransactionsTakeFewRoundTripsOverASlowLink` is expected to fail.
