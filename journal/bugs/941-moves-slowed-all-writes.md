# 941. A few replica moves a second slowed all of a node's writes

**How it showed.** On [15 real machines](../measurements/fleet-main-job.md), requests twice waited 8 s and more with no fault to blame. One node had 28 and then 34 sorted runs, and its commits took seconds.

**Cause.** The node was giving away three replicas a second, and each forces a flush. Meanwhile its young runs were merging into the lowest level, which took over 10 s, and nothing merged the new ones.
Writers are slowed by the number of young runs, however small. At 28 that is 4 MB/s, which held up every range of the node and so filled the clients.

**Fix.** Small young runs merge with each other between the steps of such a merge. Against ordinary writes, which do not make them, they count for an eighth.

**Not chosen.** A flush that joins the newest run would bound their number within a step too, but that run may be an input of the compaction.

**Tests.** `TestOnlyFullRunsSlowWriters`. In `TestSliversDoNotPileUpBehindALongMerge`, 39 young runs became 14.
