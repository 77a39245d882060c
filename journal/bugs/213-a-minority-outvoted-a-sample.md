# 213. A minority of a large cluster outvoted one store's sample of clocks

**How it showed.** The fix of [bug 201](201-minority-of-peers.md) left it as a limit. In the simulator, seven clocks of fifteen that were 2 h ahead for 20 s left a bound there, and no write was served after the next restart.

**Cause.** A store went by twelve clocks, and a rack with one bad time source can be most or all of those.

**Fix.** The sample only keeps a time that a majority of all members has shown: it can confirm nothing over 250 ms beyond that, as the monotonic clock carries it on. A store makes all members its witnesses
from its start until it has such a time, while its own clock is over 250 ms from it or outvoted, and while over a quarter of the sample disagrees. As before, a starting store takes the word of one that has the time.

A time source can slew the monotonic clocks of a whole sample too, and nothing within the sample shows that. So one more witness changes every 10 s, and all are asked if it disagrees.

**On the way.** A first count can end with a low time, if the clocks that are behind answer first. A store that was behind with its whole sample then stopped asking. So being outvoted is a doubt of its own.

**Cost.** In a cluster of over twelve, each store has one more call a second and a new connection every 10 s. It connects to all members at each start, and asks each once a second while in doubt.
After a power cut, ranges wait for over half of all members, not only of the sample. Twenty nodes on four cores served 2.4 s after a start of all. Larger clusters were not measured.

**Tests.** `TestSevenClocksOfFifteenThatJumpAheadLeaveNothingBehind` and `TestSevenClocksAheadOfFifteenThatStartFirstLeaveNothingBehind` fail without the fix. `TestNoMinorityOfAllMembersMovesTheTime` has up to 59 of 120,
and the scenario `sample-slewed-as-one` the slew. On twenty real nodes, nine clocks that were 2 h ahead left nothing behind, whether they jumped or started first.

What is left is [bug 214](214-nodes-that-ask-no-others.md).
