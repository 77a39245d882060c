# 2120. A crash during splits left new ranges waiting for a dead node

**How it showed.** Among six nodes, one was long dead. Another was killed and started while ranges split. In 4 of 10 crashes, up to 32 ranges then waited for the dead one, against P9.

**Tracing.** A test of the stores on simulated time crashes one amid splits and lease moves, with random delays of the network and the disk. It failed for 31 of 60 seeds, in 6 s.
Logging each seal that a replica dropped, and each split that passed none on, gave two causes.

1. The seal [ended while ranges still needed it](2121-seal-ended-by-the-clock.md). A restarted store learns of each new range from the one that it split off, which must elect first, so the last of a chain elects late.
2. Each holder offers a seal of its own, so a replica changes seals with each lease move. A split that was in its log by then, but had not applied, was older than the new seal, and inherited none.

**Fix of the second.** A replica keeps the seal that it had until it has applied all that was then in its log. Such a split passes that one on, as if the replica had not changed.

| Rejected | Why |
|---|---|
| Pass on the new seal, since the replica relied on one throughout | Unsafe. The other party may have had the old one lifted by its keepers, and used the new range with the absent store. Only the old seal's keepers would tell |
| Take up no seal while the log has a split to apply | It must decode all unapplied entries at each lease move, and delays the first seal |

**Numbers.** Of 40 seeds of six crashes each, 20 fail without the first fix, 3 without the second, and none with both. On real processes, six crashes during splits left no range waiting. In the last, the two nodes shared 7,332 ranges.

**Wrong guess.** The inheritance was the suspect, since most of the waiting ranges were new. It was the lesser cause.

**Tests.** `TestRangeInheritsTheSealThatItsParentHadAtTheSplit`, and `TestCrashesAmidChurnBesideADeadStore`, which takes `-churn-seeds`.
