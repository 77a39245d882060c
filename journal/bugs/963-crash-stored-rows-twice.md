# 963. After a crash, a store wrote much of its data a second time

**How it showed.** In the drill `zone-lost-crowded`, a restarted store's tables grew from 66 MB to 186 MB for a few seconds. Its disk counted as full, and 180 requests failed. Larger stores grew by up to 400 MB.

**Cause.** A replica saved its applied index every 64 entries, however large they were. So after a crash each applied up to 63 again, though their rows had long been flushed.
Here that was 48 MB of the ledger's first load. Their flushes brought on a compaction, which needed as much room as the whole store.

**Fix.** The index is also saved once an entry's size, times the entries since the last save, reaches 64 KiB. Nothing changes for entries under 1 KiB. The restarted stores then grew to 74 MB, like the others.

The drill still failed for a second reason, which was [bug 965](965-compaction-counts-as-full.md).

**Test.** `TestCrashLeavesFewLargeEntriesToApplyTwice`.
