# 1010. A repeat applied twice if a recovery lost an outcome that had come from a backup

**How it showed.** On five nodes, one of the three that had the own IDs was stopped. All keys were restored, the other two nodes were lost, and `recover --keep-partial` went on from the stopped one.
Of 20 payments, 19 had kept their writes, and the repeat of each applied again. On a promoted standby, 18 did. `txn status` had said `unknown` for all.

**Cause.** A recovery finds lost outcomes by their receipts ([901](901-repeats-after-a-recovery.md)), and a backup holds none. It takes a survivor that missed the restore or the link, and a repeat within the 25 hours that an ID lasts.

**Fix.** The plan finds a restore of all keys, or a promotion, that the survivor has missed. The whole time is then before the rows whose outcomes are lost, and `--keep-partial` is refused.
It is also refused if outcomes may be lost while some keys start empty, since a restore will fill those. An operator who knows that nobody will repeat an ID can add `--allow-repeats`.

**Not chosen.** Reading the outcomes from the backup again would keep the later writes too, but needs its storage and key before any node serves. Receipts in backups would change their format.
A refusal with no way past it would cost all later writes, or the cluster, even where own IDs are never used.

**Limit.** A restore or replacement of some ranges is taken for one of all keys if no other range has been written since. The plan then gives up more writes, or asks for the flag, without need.

**Tests.** `TestPlanFindsTheRestoresWhoseOutcomesAreLost`, `TestSurveyCountsWhatReplacedAllOfARange`, `TestRecoveryRisksRepeatsOnlyIfAllowed`,
`TestRepeatOfARestoredCommitWhoseOutcomeIsLostAppliesOnce`, `TestSurvivorThatMissedAPromotionTakesWrites`.
