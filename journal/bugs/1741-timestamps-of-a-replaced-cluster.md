# 1741. A cluster that replaces another took that one's timestamps for its own (open in part)

**Found by** the tester of the fixes to standbys, feeds and restores, as leads.

**How it shows.** The old cluster runs on, and gives a timestamp that is later than a write of the new one.

- A feed of a promoted standby from that bare time lacks the write. The manual has such a consumer built again.
- A one-shot transaction with that `read_timestamp` overwrites it, in a cluster that was restored and not promoted.

A revert to such a time is not affected: it gives the state that this cluster had then.

**Cause.** A timestamp does not name its cluster, and the same number is a good time of the new one.

**Fix.** A promotion, and the commit of a restore of another cluster's rows under their own keys, each begin an era for those keys. In it a range takes no time whose caller has not said which cluster gave it (S11).
That covers one-shots, locks, imports and feeds. The three checks of [1360](1360-promoted-trusts-foreign-reads.md) and [1610](1610-unchanged-since-of-the-old-primary.md), in the gateway, the importer and the command, stay only for upgrades.
Only an operator can know that the old cluster has stopped, so the setting `alone_since` ends the era. A released program thus needs one command, and no change.

**Cost.** Until then, such a cluster refuses bare starts of feeds, and unnamed read timestamps, that it gave itself. A consumer that is left with such a time rounds it down to a millisecond.
A range's state has one more span. A Go feed that was built with an earlier library does not say that its start is bare, and is not checked. Nor are restores from before protocol 6, which left no record.

**Not chosen.**

- To refuse only keys that the new cluster has written. The caller may as well have seen a write of the old one, of which the new one knows nothing.
- To put the cluster into a timestamp's last digits. Commits take the nanosecond after the last read, and released clusters give any digits.
- To take a feed's `--cluster` for the source of its start. A consumer names the cluster that it talks to now, and stored its time long before.

**What a tester of the fix found.** After a restore, the era began at the restored time. An earlier read of the old cluster then brought a deleted row back, so it now holds all times.

A holder of the last release also ignores that a time is unnamed, so the fix had reopened 1360 and 1610 during an upgrade. The node that takes the call now refuses such a write to a promoted standby until the cluster has protocol 6, and `waybill txn` asks first.
That has no test, since it takes the released program.

**Open.** No fix was tried for these. `backup changes` of the new cluster's URL takes a bare time of the old one, since links do not carry the era.
And an old holder still takes such a time from Go's `Exec`, or from a command that may not read the settings.

**Tests.** `TestBackupOfAPromotedStandbyTakesNoLaterTimeOfTheOldPrimary` is expected to fail. `TestRestoredClusterTakesNoReadFromBeforeTheRestoredTime`, `TestFeedTakesNoLaterTimeOfTheOldPrimary`, `TestRestoredClusterTakesNoReadOfTheOldOne`, `TestOnlyKeysThatAnotherClusterHasNeedTheirTimesNamed`.
