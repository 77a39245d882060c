# 167. Ranges forgot a chain that still went on

**How it showed.** A backup had once failed with "a range lacks the record of its last link", with no known cause. Found by reading, and then shown with no fault.
While a schedule's full backup was slow, two others passed it. Every link of the schedule then failed so, until its full backup ended.
And where three chains overlapped, the start of a fourth made the next link say "the cluster has lost writes" and take a full backup. No answer was wrong.

**Cause.** A range kept records only for a link's own chain and the one before, and a mere attempt at a full backup counted as a chain. But a schedule went on
extending the chain before its own full backup, however many had come since.

**Fix.** Such a link goes to the newest chain once two are newer than its own. That bounds how old a chain can be whose record is asked for, and ranges keep those of four chains before a link's.

**Cost.** A range's state has the records of three more chains for each URL, mostly two each. A holder of `6de72b7` keeps the old rule until it is upgraded.

**Tests.** `TestScheduleKeepsTimeWhileOtherFullBackupsPassItsOwn`, `TestChainsThatOverlapAreNotTakenForLostWrites`, `TestRangeKeepsTheRecordsOfAFewChains`.
