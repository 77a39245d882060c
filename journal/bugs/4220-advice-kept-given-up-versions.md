# 4220. The advice after a rejoin left given-up versions with a consumer

**Found by** an independent tester, from the suspicion that was numbered 4104.

**How it showed.** A sink had sent two writes that a rejoin then gave up. It was refused, and told to name a time that the cluster had applied. That worked, and its receiver kept both versions for good.

**Cause.** The sentence was part of the era's description, and so went to every use of a time. It is right only for a read.

**Fix.** It is now part of the remedy for reads. A feed is told to start from a new scan, and an import from a new snapshot. The same goes for the time in which a standby was still empty.

**Test.** `TestOnlyAReadIsToldToNameAnotherTime`.
