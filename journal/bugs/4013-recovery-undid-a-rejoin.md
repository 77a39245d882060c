# 4013. A recovery undid a rejoin, or a standby's start

**Found by** two independent testers.

**How it showed.** One node was down during a rejoin or a `standby start`, and a range's other two were then lost. After the recovery the standby showed writes that the rejoin had given up, called the primary's rows absent, and took writes. If it had been promoted meanwhile, production had a drill's rows, and lacked one that the drill had deleted.

**Cause.** A plan knew only of a standby's end that a survivor had missed. A replica that had missed a start went on as an ordinary range, and one that had missed a rejoin with all its versions.

**Fix.** The plan finds the last start, rejoin and end that any survivor's replicas or policy know of.

- A replica that missed a start had no rows. It is given to the standby's job, as a range with no replica left is.
- One that missed a rejoin, or had not finished giving its writes up, is not used. A standby loads those keys again. A primary lists them as `nothing`, and needs a restore.
- If that leaves the own IDs with no replica, the recovery is refused.

**Not built.** The stopped store could remove the versions after the shared time, and keep the others. It would have to repeat all of a rejoin's proofs about imports, parts and collected history, for rows that the rejoined backup has anyway.

**What no plan can know.** If no survivor has heard of the start or the rejoin at all, even by gossip, the recovered cluster is the one from before it.

**Tests.** `TestSurvivorThatMissedAStandbysStartTakesNoWrite`, `TestNoRangeGoesOnFromAReplicaThatMissedARejoin`.
