# 159. A copy that waited kept its node from stopping

**How it showed.** Found by the simulator, in seed 1,002,272, where a node that had lost its log never finished closing. By reading, a copy that has met damage, or waits for a full disk, would hold up a stop
or the giving up of a store in the same way.

**Cause.** A stop first ends the server, which waits for its calls, and only then closes the store. The call that brought a copy waited until that was in and durable, or the store was closed.

**Fix.** It also returns once the stop has begun. Its keys then stay reserved, since the copy may still be going in.

**Test.** `TestCopyThatWaitsForTheDiskDoesNotHoldUpAStop`.
