# 1819. After a recovery, an import since a lost time took half a minute to be refused

**Found by** `TestEveryUseOfALostTimeIsRefusedAfterEveryKindOfLoss`, which timed out once.

**How it showed.** Three such imports together took over a minute.

**Cause.** The node asked the lost nodes whether they had been running then (F5), for longer than a caller's try lasts. Each new try began that again.

**Fix.** It does not ask the stores that have never run, as the next lives of lost nodes have not.

**Test.** `TestImportSinceALostTimeIsRefusedAtOnceAfterARecovery`.

**Cost.** None.

**Beside a node that is merely down,** such a refusal still took 17.5 s. It takes 5 s since a node keeps its inquiry across a caller's tries. `TestImportSinceALostTimeIsRefusedSoonBesideANodeThatIsDown` shows both.
