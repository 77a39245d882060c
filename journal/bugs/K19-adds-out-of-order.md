# K19. An add could lie below one that was acknowledged before it began

**Found by** seed 86 of the simulator. The check and the promise were [then weakened](900-adds-out-of-real-time-order.md).

**How it showed.** A counter's history and feed had two adds in the opposite order to their acknowledgements. Every sum was right.

**Cause.** A commit was acknowledged before its counter's holder knew its timestamp. The next add could then get a lower vote there, and an anchor with a slower clock.

**Fix.** The coordinator first tells each counter's holder, which raises its high-water mark (X17). That takes no turn and no log entry. If a holder cannot be told, the answer waits 500 ms, by when every clock has passed the commit.
A repeat, or a question for the outcome, has no coordinator. The anchor answers it only 250 ms after the commit. Those two waits rest on the bound on clocks, so the check excuses two adds while clocks are past that, and no longer otherwise.

**Cost.** A round trip for each commit with a `tx.Add`. Commits a second, in two runs of 6 s each on four cores of a busy machine, differ by about as much as the runs do:

| Callers | Before | After |
|---|---|---|
| 16 | 5,420; 7,958 | 6,541; 6,013 |
| 512 | 20,149; 23,074 | 20,100; 18,858 |

**Tests.** `TestAddIsAcknowledgedOnlyOnceNoLaterOneCanLieBelowIt`, `TestAddLiesAboveOneThatWasAcknowledged`, `TestAddsMayLieInEitherOrderOnlyWhileClocksAreWrong`.
