# K81. A survivor with an old disk can stop a recovery for good (open)

**Found by** the tracing of [K80](K80-power-cut-that-went-on-sending.md).

**How it showed.** Two of five nodes survived, with five replicas of each range. The first had a copy of its disk from 0.6 s before the stop.
`apply` took both surveys. Once both had carried the plan out, the second found the first's disk old, and the first gave its store up. Neither served, in 23 of 24 runs.

| Next step | Result |
|---|---|
| Survey both again | Refused, 12 of 12: name the first in `--lost` |
| Do that | Refused in 10 of 11: no sound replica of the cluster's own tables survives. The other recovery went through, and lacked a key that had been written before the copy |

With two survivors of three nodes the recovery stopped too. There, a second one with the old node in `--lost` worked, in the one run that was tried.

**Cause.** A survey has neither the disk's lineage nor the positions that it remembers of its peers, so a plan cannot tell that a disk is old.
It may leave a range's only replica there, and remove the other survivors'. The stores check each other only after that.

**Why it is open.** Neither way was built.

| Way | What stands against it |
|---|---|
| Surveys carry the positions, and the plan refuses an old disk or takes no range from it | A refusal alone leaves one survivor of five, which is refused too. Stores that have all been given up must stay recoverable |
| Survivors forget each other's positions as they carry the plan out | A range that the plan leaves alone would count the old disk's vote, and could lose an acknowledged write without a word |

**Test.** `TestRecoveryKeepsTheStoreOfASurvivorWithAnOldDisk` is expected to fail.
