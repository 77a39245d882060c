# 3060. A merge with a recovered range ended the feeds of keys that had lost nothing

**How it showed.** After `recover run`, a feed of sound keys was refused as recovered if their range merged with a listed one before the feed had passed the recovery. Its consumer had to start again from a scan.

**Cause.** A range had one time for its last loss, and a merge gave the later of the two to all its keys.

**Fix.** The state lists the keys whose own time is earlier, through further splits and merges, until the loss has left the history. Feeds, scans, transactions and backups go by the keys that they name.
Outcomes, imports and indexes still go by the whole range's time, which only refuses more. The list is kept from protocol 7 on, since an earlier release would not clear it at the next loss.

To refuse such merges would have needed no new field, but they would have waited for the whole `history`.

**A trap.** A frozen range leaves it to its neighbour to note that their disks were put back. So a holder compares that time with the earliest of its keys, and not with the range's.

**Tests.** `TestFeedOfSoundKeysOutlastsAMergeWithARecoveredRange`, `TestLossStaysWithItsKeysThroughMergesAndSplits`.
