# 690: a slow split ended renewed locks

**Seen.** `TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit` failed once in 28 runs, with an Update that starved for its minute. In 65 passing runs, 61 of 1,300 Updates took five to ten runs, where four should do.

**Cause.** A trace showed that such an Update lost every run whose locks lasted 1.6 s, and won once they lasted 3.2 s. A holder serves nothing from proposing a split until that applies, and the new range nothing until it has a holder.
Renewals waited with all else, while the locks' time ran on. With a far holder, the second wait alone took 2.5 s.

**Fix.** A renewal counts each time that it is tried, also if it must wait. The time until the new range has a holder does not count against renewed locks. Another replica may win that range's first election, so each passes on the locks that the log has noted.
In twelve runs after the first two changes, Updates took six extra runs in all, for 240.

**Test.** `TestLongUpdateKeepsItsLocksThroughASlowSplit` failed 20 of 20 runs before, and passed 300 of 300 after. Another replica wins the election in only about one run of 25, so the last change is seldom tested.
A draft with shorter runs still lost its locks twice in 3,400. No trace caught that. Its renewals ended after 6 s, by design, and its slowest traced runs took about that long.

**Afterwards.** `TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit` passed 60 of 60 traced runs, with 79 to 86 runs for its 20 Updates.
The first election is still slow at 300 ms: the candidate campaigns again before its votes can arrive, and so spends up to six terms. Its back-off then exceeds the round trip. In those runs, no new range waited more than 3.2 s for a holder.
