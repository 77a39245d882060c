# 1329. After `recover`, a repeat applied twice if the commit was from before protocol 5

**Found by** the tester of the operator's tools. The runbook had stated it as a limit.

**How it showed.** A node of protocol 4 was stopped for its upgrade. Payments committed under own IDs, and the two other replicas of their outcomes were lost. After the recovery each repeat paid again.

**Cause.** A recovery finds lost outcomes by their receipts, which that release did not store. The plan did not count those commits among the unmarked ones ([1010](1010-restored-outcomes-had-no-receipts.md)).

**Fix.** A survey says from when its store knows of receipts: never, if it is still of protocol 4, or else from its first start by a later program. If the own IDs' survivor has not come that far,
the whole time is its floor, and `--keep-partial` needs `--allow-repeats`.

**The rest.** Release `c0f6c2cb` did not note that first start, so a store that heard of version 5 under it passed, though its own IDs had never caught up. But that step is a version of the policy's row.
A survey now gives the time of the earliest such version that its store or log has, and the plan takes the earliest of all surveys. A cluster that was founded at 5 is told by its first revisions, and a step of over two days ago no longer counts.

**Its cost.** The cluster's own tables keep an hour of history, so a later change of the policy can stand in for the step. For two days after either, a cluster of version 5 whose own IDs have been idle since gets an early whole time,
or needs `--allow-repeats`. A cluster of version 6 is doubted only while it has a row of version 5. A replica would have to lag through both upgrades, and an hour more, to pass that.

**Tests.** `TestRecoveryRisksNoRepeatOfACommitFromBeforeReceipts`, `TestRecoveryRisksNoRepeatAfterTheLastReleaseRaisedTheVersion`, `TestOnlyAnUpgradeThatTheOwnIDsMissedRisksRepeats`.
