# 1814. The gets of one-shots filled the disks

**Found by** the tester who held clients' records against the promises.

**How it showed.** With 200 KB of rows, 3,000 calls that each got a value and added to a counter gave `disk_full` on disks of 1 GiB. Calls that got and deleted then took the last byte, and reads failed too.

**Cause.** The fix of 1379 stored every result for an hour, and not as new data.

**Fix.** Under a generated ID, a value of over 256 bytes is stored only as its timestamp, and the client reads it again. Results that still take over 4 KiB are not stored, since the tester of the fix filled a disk with 800 small gets a call. Nothing is stored unless `history` is shorter than outcomes are kept.

**Not chosen.** Storing whole results only under a short history, and never on a full disk. That was tried first, and the tester's script still met `disk_full`.

**Test.** `TestGetsOfOneShotsFillNoDisk`. `TestLostResultsOutliveTheHistory` now shortens the setting, as the first case of 1379 did.

**Cost.** A part of 1379 is open again, and `TestLostResultsOutliveTheHistoryOfALargeValue` is expected to fail: a caller that is away for longer than `history` cannot learn a large value that has changed since, or very many. It gets `outcome_unknown`, with the commit's time. So it does for any results if `history` is lowered after the commit (`TestLostResultsOutliveAHistoryThatIsShortenedLater`).
