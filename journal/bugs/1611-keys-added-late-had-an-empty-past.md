# 1611. A promoted standby took keys for absent at times before its backup had them

**Found by** the tester of the fixes to standbys, feeds and restores.

**How it showed.** A prefix was added to the backup that a standby followed. After the promotion, a revert of it to an earlier time deleted all its rows. A get as of that time said `not_found`, and a feed since it missed a deletion.

**Cause.** Added keys come without their past. [1360](1360-promoted-trusts-foreign-reads.md) refused the earlier times only as the ground for a write.

**Fix.** The standby notes the keys that it gets after its first load, and tells the ranges once they all show a later time. Those refuse a read of them, or a feed from a bare time, from before the last addition (S11). A revert begins with such a read. The standby's own cursors stay good, since their consumers never saw the keys.

**Not chosen.** Refusing those times for all keys needs no new field, but takes the past from keys that have all of it.

**Cost.** One time stands for all additions, so keys of an earlier one lose their past up to the last. A scan of them that is under way in the standby just then fails. It takes protocol 6.

An addition that an earlier release applied is not noted. [2109](2109-chains-and-standbys-of-c0f6c2cb.md) closes that.

**Tests.** `TestStandbyShowsNoEmptyPastOfKeysThatItsBackupGotLate`, `TestPromotedStandbyRevertsNoKeysToBeforeItsBackupHadThem`, `TestPromotedStandbyHidesNoDeletionFromBeforeItsBackupHadTheKeys`.
