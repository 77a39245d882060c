# 229. Transactions that touched a lost range held up healthy ones

**How it showed.** Found by an independent trial, with two of five nodes killed. One small `Exec` that also wrote to a lost range kept a key of a healthy one from its readers for 10 s at a time, two thirds of the time.
Beside 200 such callers with 1 MiB each, a get through the same client took up to 30 s.

**Cause.** A transaction gets more time as it ages, at its coordinator and for its parts, so that a slow machine finishes it in the end. Nothing told a lost range from a slow machine.
The large ones filled the node's budget meanwhile, and their client's stream was not read.

**Fix.** An attempt is *stalled* while the node has been looking for the holder of one of its ranges for over 500 ms. When a holder asks about its part, it is barred and not spared.
When a frame has waited 100 ms for room, the large ones are handed back to their clients. Both happen only if somebody waits, and neither is a new way to end an attempt.

**Not chosen.** Giving up at once, whoever waits, would have every failover send its transactions back, and a machine that loses its leases over a large one might never finish it.

**Result.** In the trial's scene, run once: the key's slowest get took 1.5 s, and 2 s of 30 went by in slow calls. Beside the large ones, one get took 4.4 s and no other over a second.

**Cost.** Each time such a transaction is sent again, it still has its keys for up to 1.5 s. Large ones that are handed back use their client's budget of retries. Bugs [244](244-behind-a-lost-anchor.md) and [246](246-updates-of-a-lost-range.md) were two more of this kind.

**Tests.** `TestTransactionThatWaitsForALostRangeKeepsNoKeysElsewhere`, `TestTransactionsThatWaitForALostRangeKeepNoRoomFromOthers`.
