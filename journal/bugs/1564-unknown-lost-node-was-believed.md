# 1564. A lost node that no survivor had heard of stopped the recovered cluster

**Found by** the tester of the fix for [1324](1324-abandon-after-recover-left-no-store.md).

**How it showed.** While node 1 was down, node 4 joined and node 1 was decommissioned. All others were lost, and node 1 was recovered. When node 4 returned, node 1 believed its gossip, and stopped for good.

**Cause.** Only the stores in `--lost` were disbelieved, and nobody could name node 4.

**Fix.** The list of stores that were given up now marks the history. Every survivor and every later store has it from its beginning. Gossip without it is not merged, and a store that hears of a list which it lacks sets its data aside.
A survivor keeps the list with its order too, so a lost member table does not make it such a store.

**Test.** `TestLostNodeThatNoSurvivorKnewIsNotBelieved`.
