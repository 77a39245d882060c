# 1329. After `recover`, a repeat applied twice if the commit was from before protocol 5

**Found by** the tester of the operator's tools. The runbook had stated it as a limit.

**How it showed.** A node of protocol 4 was stopped for its upgrade. Payments committed under own IDs, and the two other replicas of their outcomes were lost. After the recovery each repeat paid again.

**Cause.** A recovery finds lost outcomes by their receipts, which that release did not store. The plan did not count those commits among the unmarked ones ([1010](1010-restored-outcomes-had-no-receipts.md)).

**Fix.** A survey says from when its store knows of receipts: never, if it is still of protocol 4, or else from its first start by a later program. If the own IDs' survivor has not come that far,
the whole time is its floor, and `--keep-partial` needs `--allow-repeats`.

**Limit.** Release `c0f6c2cb` did not note that first start. A store that heard of version 5 under it, and whose own IDs never caught up afterwards, is not recognised.
Doubting every store of protocol 5 would lower the whole time to the own IDs' floor, which is old wherever those are seldom used, and so lose more than it saves.

**What failed.** That step is a version of the policy's row, so a fix took its time from there, and doubted only survivors whose own IDs had an earlier floor. It passed the test.
But an idle range's floor is as old as a lagging one's. The tester of the fix upgraded real nodes that had used no own ID, and `recover --whole` then went back to the cluster's founding: none of 17 rows were left, where 16 had been.
That is worse than the bug, so the fix was undone. It might serve if it only refused `--keep-partial`, and a whole recovery refused the doubtful IDs instead.

A second attempt only refused `--keep-partial`. On upgraded real nodes with idle own IDs, `--whole` then kept all 17 rows, but `--keep-partial` was refused though no own ID had been used.
Its advice, `--whole`, would still let the repeat apply: without receipts nothing names the doubtful IDs, and an own ID carries no time. It was not kept.

**The first fix has the same fault.** With a survivor still of protocol 4 and idle own IDs, `--whole` left none of 17 rows on real nodes, where release `c0f6c2cb` left all. Once the nodes had run this release, or that one, it left 15 and 16.
[2103](2103-whole-recovery-of-an-older-store.md) has replaced this fix.

A survey takes a members file without a policy for one of protocol 4. But a store is created with its table: none of 18 stores that were killed as soon as their new cluster was healthy passed for that.
