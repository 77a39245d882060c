# 3101. A disk that stalled froze its whole node

**How it showed.** [On a fleet with cold data](../measurements/fleet-last-runs.md#a-rehearsal-on-12-servers), nodes whose disks stalled for a second or two answered no pings meanwhile, and held up the ranges that they only followed.
Samples of a node's threads found about seven that had slept for 1.56 s in `preadv2`, waiting for a place in the device's queue of 256.

**Cause.** A read with `RWF_NOWAIT` starts a transfer, and blocks if that queue is full. It is made as a raw call, so the thread keeps its processor, and the collector cannot stop the world either.
The guard against that needed 48 waiting reads. But a batch starts all its transfers before one worker waits, and at 20,000 misses a second the queue is full in 13 ms. No worker could run after that. Workers' own first tries had no guard at all.

**Fix.** At most 64 transfers may be started that no read has come back for, until a wait ends quickly. Workers keep to the same guard.

**What is left.** Writes, or another program, can still fill the queue by themselves.

**Test.** `TestBriefReadsDoNotFillTheQueueOfADiskThatStalls`.
