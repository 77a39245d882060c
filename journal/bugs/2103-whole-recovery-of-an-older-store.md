# 2103. `recover --whole` of stores of protocol 4 could undo every write

**Found by** the tester of the fix of [1329](1329-repeat-of-a-commit-without-a-receipt.md).

**How it showed.** With idle own IDs, `--whole` left none of 17 rows. And a survivor that had heard of protocol 5, but whose own IDs had never caught up, let a repeat apply twice.

**Cause.** Commits from before protocol 5 have no receipts. The plan guessed that the own IDs' survivor had missed some, and went back to its floor. An idle range's floor is as old as a lagging one's.

**Fix.** The plan no longer lowers its whole time for that. Where such commits may have been missed within the last 25 hours, it refuses both `--whole` and `--keep-partial`, and names `--allow-repeats` and a restore.
A survey dates the last older release in one of three ways:

| The store | Older releases ran until |
|---|---|
| Has heard of no cluster version after 5 | Now |
| Was first started from such a version by this program, or from 4 by `7f87533c` | That start |
| Has a version of the policy's row with a cluster version below 5 | The next version of that row |

**Not chosen.** Refusing to survey an older store at all would send its operator to the old program, which applies the repeat twice. Deleting the note of the first start would leave the first release's
clusters unseen, since they may have no such row.

**Cost.** A store of `c0f6c2cb` needs the flag even if its cluster never ran protocol 4.

**What cannot be seen.** A cluster that two earlier releases took from protocol 4 to 6 within a day, with a `history` so short that the row's past is gone, beside a replica that stayed behind through both upgrades.
Nothing on its disks differs from those of a cluster that was founded with protocol 6. The manual's upgrade waits for every replica.

**Tests.** `TestRecoveryOfAnOlderStoreRisksNoRepeat`, `TestRecoveryRisksNoRepeatForADayAfterTheUpgradeToProtocol5`, `TestIdleOwnIDsOfAnOlderStoreCostAWholeRecoveryNothing`.
