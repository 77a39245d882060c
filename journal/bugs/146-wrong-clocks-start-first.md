# 146. A minority of wrong clocks that started first left a bound in the future

**How it showed.** After a power cut, two of five nodes started 4 s before the others with clocks 2 h ahead. Ranges stayed unserved for those 2 h, though all clocks were right again within seconds. Found by an independent trial of the core.

**Cause.** The fix of [bug 60](060-clocks-ahead-leave-a-floor.md) had an exception: a store that had restarted believed whichever peers it heard after 1.8 s.

**Fix.** The exception is gone. Downtime is a leap like any other: a majority of all clocks bridges it at once, and fewer once it has lasted as long as it is large. Peers that were given up do not count. `status` names a node that waits.

A second trial found that this made a node wait after a clean restart beside a lost zone, with no command to end that, although its one peer had run throughout. A store now takes the word of a peer whose clock a majority has confirmed (a new field of the request for support).

**Test.** `TestThreeClocksAheadOfSevenThatStartFirstLeaveNothingBehind`, `TestNodesThatRestartBesideAnAbsentMajorityWaitForAsLongAsTheyWereDown`, `TestNodeThatRestartsBesideAnAbsentMajorityTakesTheTimeFromOneThatStayedUp`.

**Cost.** Nodes that all restart while half of their peers are away wait for those, or for as long as they were down. Before, their ranges that had a majority served after 1.8 s.
