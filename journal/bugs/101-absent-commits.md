# 101. One failover left a key's commits waiting for callers that had gone

**How it showed.** Callers added to a counter and to a key of another range, and cancelled after 700 ms. After that range had failed over once, no call
succeeded again. Found by an independent trial of the core.

**Cause.** A queued commit whose call had been sent back kept its place for 100 ms. The one behind it was sent back in that time too, and so on.

**Fix.** Such a commit keeps its place, but nobody waits for it: it is dropped when a later one would otherwise go. A live commit thus loses its place
if its turn comes during the few milliseconds of its resend.

**Test.** `TestCommitQueueRecoversFromCallersThatCancel`.
