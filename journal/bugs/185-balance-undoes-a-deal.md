# 185. The balancer undid a deal while its ranges were still empty

**How it showed.** `TestRestoreFitsThoughOneDiskLacksRoomForAnEvenShare` failed once with `disk_full`, under the race detector on a busy machine. In three more such runs the deal gave the small disk
no range, and yet it ended with 0, 4 and 8 of 43.

**Cause.** The fix of [bug 94](094-uneven-restores.md) spared a tight disk only if it lacked room for what the giver held. Until a job has filled its ranges that is next to nothing, so the balancer levelled their number.

**Fix.** Each of the giver's replicas counts as at least 256 MiB there, the most that a job puts in a range that it has split off.

**Cost.** In a nearly empty cluster, a disk that has under half of the others' room gets no replicas for balance, unless it has 256 MiB for each of a giver's. Repairs are as they were.

**Tests.** `TestBalanceDoesNotUndoADealBeforeItsRangesAreFilled`. In six more runs of the restore, the small disk ended with no range.
