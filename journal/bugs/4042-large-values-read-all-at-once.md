# 4042. Large values that many callers read at the same moment ended nodes

**Found by** two independent testers. Thirty callers of `GetMany`, each for 200 values of 1 MB, ended a node of 1 GiB within 21 s. So did 3,000 waits on a key that got a value of 1 MiB, at a node of 2 GiB.

**Cause.** A read's rows are charged only once they have been copied. That is safe while a few workers do the copying.

- A read that has waited at its range has a goroutine instead, and thousands are woken together. A dead node had 373 of them at its streams' locks with their values in hand, and over 260 more in the engine.
  `7f87533c` had the same code, but its reads seldom waited. Now they wait whenever a permit is late. With `quick_failover` off, which turns permits off, the same load ran for 60 s, where it had ended a node within 20.
- Each wait read its own page as soon as its watch fired, and then kept that until its connection had room.

**Fix.** Held reads are tried 32 at a time. Waits read in turns, and drop a large version until their connection has room for it, as gets do. A small version is copied out of its page.

**Tests.** `TestReadsThatWereHeldTogetherAreNotAllInMemoryAtOnce`, `TestWaitReadsItsVersionOnlyInItsTurn`, `TestWaitKeepsNoLargeVersionUntilItHasRoom`.

**Cost.** A wait reads a version of over 16 KiB twice. A held read takes a token from a channel for each try.
