# 1010. A repeat can apply twice if a recovery loses an outcome that came from a backup

Open.

**How it showed.** On five nodes, one of the three that had the own IDs was stopped. All keys were restored, the other two nodes were lost, and `recover --keep-partial` went on from the stopped one.
Of 20 payments, 19 had kept their writes, and the repeat of each applied again. On a promoted standby, 18 did. `txn status` had said `unknown` for all.

**Cause.** A recovery finds lost outcomes by their receipts ([901](901-repeats-after-a-recovery.md)), and a backup holds none. It takes a survivor that missed the restore or the link, and a repeat within the 25 hours that an ID lasts.

**Ways to fix it.** The recovery could read the outcomes from that backup again, which needs its storage and key before any node serves. Or backups could hold receipts, which changes their format.

**Test.** `TestRepeatOfARestoredCommitWhoseOutcomeIsLostIsRefused` is expected to fail.
