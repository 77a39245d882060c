# 98. Cancelled writes took a key down for good

**How it showed.** A key got 200 `Put`s a second from callers that cancelled after 700 ms. After two seconds of slow `Update`s on it, no write succeeded again.
Found by an independent trial of the core, just after the fix of bug 68, which covered only locking reads.

**Cause.** A write that read nothing queues for a locked key, and sends no unlock when it is cancelled. Its call was sent back after 1 s, but it kept its
place for 100 ms more. The oldest waiter was then always one of those, and kept the lock for 100 ms.

**Fix.** A lock goes only to a waiter whose call is still here. One that comes back has its place again by its age. That needs no word from the caller.

**Test.** `TestKeyRecoversFromWritesThatAreCancelled`.
