# 356. A key took 5.3 s to be served after an awaited node returned

**How it showed.** Once in a recorded run. In the simulator, with 48 keys being written, the slowest took over 4.5 s after 19 of 24 returns, and up to 6.9 s.

**Cause.** The replica that had stayed up campaigned in vain throughout the wait, so its pause had grown to between 3 and 4.5 s. If it had the longest log, only it could win.
A campaign in the first 1.8 s after the return was wasted too, since the returned node may not vote yet (L3).

**Fix.** A replica's pauses start afresh when a store has come back since its last campaign. And one campaign of each series falls just after those 1.8 s. Of 64 returns, 63 then took under 3 s, and one 3.6 s.

**Test.** `TestRangesServeAsSoonAsTheStoreThatTheyAwaitMayVote`.
