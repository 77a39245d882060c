# 1814. The gets of one-shots filled the disks

**Found by** the tester who held clients' records against the promises.

**How it showed.** With 200 KB of rows, 3,000 calls that each got a value and added to a counter gave `disk_full` on disks of 1 GiB. Calls that got and deleted then took the last byte, and reads failed too.

**Cause.** The fix of 1379 stored every result for an hour, and not as new data.

**Fix.** Results under a generated ID are stored only if `history` is shorter than outcomes are kept, and never beside a full disk. Otherwise the history has them.

**Test.** `TestGetsOfOneShotsFillNoDisk`. `TestLostResultsOutliveTheHistory` now shortens the setting, as the first case of 1379 did.

**Cost.** A caller whose answer is lost gets `outcome_unknown`, with the commit's time, if the history goes before it asks again and either the disk was full or `history` was lowered after the commit.
