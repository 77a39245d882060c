# 134. A stall of 2 s cost a gRPC caller its connection

**How it showed.** `TestManyGRPCGetsOfALargeValueStayWithinTheCap`, whose caller reads as fast as it can, once lost its connection after 3 s on busy cores. The node lived. Found by the run of the tests on two cores.

**Cause.** By reading, the fix of [bug 122](122-room-of-unwritten-answers.md): it hung up after one period of 2 s with too few bytes, even if it was the node that had stalled.

**Fix.** It takes three such periods running. A stall of the node counts as one, however long.

**Test.** `TestConnectionOutlastsShortStallsButNotALongOne`.

**Cost.** A caller that reads nothing keeps others from its room for 6 s, not 2.
