# 942. Under load, slow nodes kept their leases

**How it showed.** On [15 real machines](../measurements/fleet-main-job.md), a node with 100 ms on its link was found slow after 19 s, not 6. Another, whose host took 40% of its cores for 30 s, never was.
Their calls filled the clients, so the whole cluster served half of the traffic, and then 70%.

**Cause.** A node with a quarter more CPU than its peers was excused as busy, and two seconds of that emptied its score. By the times of its garbage collections, each of those was enough; the scores were not recorded.
And a lack of CPU was known only by timers that are 20 ms late on average.

**Fix.** While timers are on time, it takes twice the peers' CPU to excuse a slow link. A node also compares the time that its host takes from it.

**Not chosen.** Calling a node slow whenever it alone holds clients back would need no word from the host. But near the top rate some node is always first, and the rest could not take its work.

**Tests.** `TestCollectionsExcuseNoSlowLink`, and "robbed by its host" in `TestSlowNodeIsFoundSoonAndIsWellAfterAProbation`.
