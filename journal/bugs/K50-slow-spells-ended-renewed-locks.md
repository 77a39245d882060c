# K50. Slow spells ended the locks of a run that renewed them

**Found by** a scene of five slow spells, which lost its locks in 5 of 120 runs and was then dropped untraced. Brought back, it failed in 11 of 150. No answer was wrong: the run conflicts and runs again.

**Cause.** Traces of six failures showed two, three times each.

- Every replica dropped the log's note of the locks as soon as a new lease began. If that lease lapsed before a renewal had reached its holder, the next holder began with none.
- A client sent a renewal only once the last was answered. A late answer and then a late request together took longer than the 3.2 s that a lock lasts.

**Fix.** Replicas keep a note until another replaces it, or for a minute. A holder that has inherited locks notes when they have ended. A client waits 400 ms at most for a renewal's answer, with up to eight under way.

**Tests.** `TestRenewedLockOutlastsTwoFailoversButNotItsOwner` fails without the first change in 4 runs of 4.
`TestLongUpdateKeepsItsLocksThroughFiveSlowSpells` failed in 1 of 200 runs with only that change, and in none of 300 with both.

**Tried.** A scene with a steady round trip of 3.4 or 4.8 s passes without the second change. So only the five spells test it, and seldom.

**Cost.** One more entry after a change of lease that carried locks, and no merge of that range until it is written.
