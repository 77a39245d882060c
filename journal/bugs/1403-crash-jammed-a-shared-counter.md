# 1403. One crash jammed a shared counter on a healthy node

**Found by** the tester of transactions.

**How it showed.** 1,024 callers added to one counter, and the holder of another range was killed. Commits fell from 9,000 a second to under 300 for as long as the load lasted, and a get of the counter failed after 60 s.

**Cause.** A counter's parts are written in order. Thousands lined up behind those of the dead node, and each was written only by its own Resolve. Those calls are sent back each second and given up after 15 s, so the line stopped at every part whose call was away.

**Fix.** The holder makes a call of its own for each committed part that a tick finds unwritten, and that call is never sent back. The undecided parts ahead are [settled together](1408-orphans-went-one-a-tick.md).

**Cost.** A goroutine for each such part while it waits.

**Tests.** `TestHolderWritesCommittedPartsWithoutTheirCallers`.
