# 1403. One crash jammed a shared counter on a healthy node

**Found by** the tester of transactions.

**How it showed.** 1,024 callers added to one counter, and the holder of another range was killed. Commits fell from 9,000 a second to under 300 for as long as the load lasted, and a get of the counter failed after 60 s.

**Cause.** A counter's parts are written in order. Thousands lined up behind those of the dead node, and each was written only by its own Resolve. Those calls are sent back each second and given up after 15 s, so the line stopped at every part whose call was away.

**Fix.** The holder makes a call of its own for each committed part that a tick finds unwritten, and that call is never sent back. The undecided parts ahead are [settled together](1408-orphans-went-one-a-tick.md).
That ended the jam, but a get still took 5 s in one run. Reads, and adds that met a full line, waited for the line's first part, and looked at all the parts again after each. They now wait for the last.
With 1,536 and 4,096 callers, the longest get then took 2.1 to 2.4 s beside a failover of 1.8 s, and the rate was back within 2 s of that (six runs).

**Cost.** A goroutine for each such part while it waits.

**Tests.** `TestHolderWritesCommittedPartsWithoutTheirCallers`.
