# Going on after a lost majority

Writing the runbook showed that two lost disks had one remedy: restore the last backup into a new cluster. With hourly
backups that drops up to an hour of writes which the third replica still has. In a large cluster it also moves every
range for the sake of the few that had replicas on both disks.

| Option | Keeps | Drawback |
|---|---|---|
| Restore into a new cluster | A consistent, older state | As above. It stays the other choice in the runbook |
| Dump a survivor's rows, and import them elsewhere | The survivor's applied rows | No history; still a new cluster; misses the log's tail |
| Forge the lost replicas' votes in a running cluster | Everything the survivor has | A way to lie, inside the code that the promises rest on |
| Rewrite stopped stores, from a survey of all of them | Everything the survivor has | The whole cluster stops for a moment |

The last was built; the others were only reasoned about. With every node stopped nothing races, the plan is a pure function
of the surveys, and the serving path has no new branch. On real processes with 71 ranges and 4.5 M rows, a survey took
0.5 s and applying it 0.6 s. The two replacement nodes were full 21 s later. It has not been tried beyond six nodes, and
planning takes time that grows with the square of the ranges.

## What is easy to miss

| Hole | Closed by |
|---|---|
| An acknowledged write may be in the survivor's log without its being known as committed | The whole log is applied, splits and merges included |
| A replica that was removed, and does not know, looks like a lone survivor | For each key only the highest generation counts |
| The two lost nodes are still a majority of the old descriptor | Their lives are ended in the member table, so they set their data aside if they return |
| A chain may hold writes that the survivor never got, so later links would restore a state that the cluster never had | The range is stamped as if an import had been cleared from it, and the next link introduces it. Without the stamp, `TestBackupsFollowASurvivorThatWasBehind` fails |
| The lost replicas may have used later generations, serials and range IDs | Each leaps ahead |
| A range with no replica left would read as empty in the past | Its history starts at the rescue, so such a read is `not_covered` |

A survivor that missed a split whose other half lives on is refused rather than cut to size. That is rare, and a restore remains.

## Going back to a whole time

Survivors are at different points, so they may have parts of transactions ([341](../bugs/341-recover-serves-parts.md)). With `--whole` they revert before they serve (R20).

| Design, only reasoned about but for the last | Drawback |
|---|---|
| Each stopped store reverts its replicas | A sound range's replicas are at different points of its log, so every written range would have to go on from one replica, and be copied again |
| `apply` starts the nodes and reverts as a client | A crash, or any other client, gets in between |
| An order in each store, and a row by which the running nodes agree | One node reverts, at the pace of one client. It reads only what has changed |

**Easy to miss.** `apply` cannot see what the other stores were given. A node with `--whole` that started late would undo what the others had served, so `--keep-partial` leaves an order too, and the first one holds.
A node that joins has no order, so none is admitted meanwhile. A second loss may put its whole time inside the period that the first reverted, so surveys carry the last order.

**Limits.** The past between the whole time and the revert still shows what it did.

The whole time must also heed what other ranges decide about users' keys ([770](../bugs/770-whole-recovery-kept-a-barred-outcome.md)). There are two such decisions, and the whole time lies before each that is in doubt:

- An outcome under an own ID that the survivor does not know to be committed.
- The commit of an import that a recovered range has promised, if the cluster's own tables are recovered too. The import then fails, though it may have committed before the ranges' floors. This one was found by reading.

**Not chosen.** Counting the floor of the own IDs' range would also undo each transaction whose outcome is lost. But that floor is old wherever own IDs are seldom used, so such a cluster
would give up all writes since its last backup for nothing. Before [receipts](outcomes.md#after-a-recovery), a lost outcome stayed `unknown`. A trial showed that its repeat applied twice, and that `apply` gave no sign of that. It now does.

## One plan

`apply` runs on each machine, and sees only that store. Slips between the machines lost data ([1320](../bugs/1320-outdated-survey-made-two-ranges.md), [1322](../bugs/1322-survivor-without-the-plan-served.md)).

| Design, only reasoned about but for the last | Drawback |
|---|---|
| Surveys carry their time, and old ones are refused | No age is right, and a forgotten node stays unseen |
| `apply` changes the store, and running nodes compare IDs | A wrong plan has by then removed replicas, or made an empty range that outranks the full one in every later plan |
| `apply` only stores a share, which is carried out at the start once all survivors show the same ID | All survivors must start before any serves |

With the last, a wrong plan costs nothing, and `apply` can be repeated or interrupted at will, since it writes one file.

## A wrong guess

The first version took the cluster's members from the saved member table. Its tests passed once, and failed in each of four
repeated runs: the table is saved lazily, so a young cluster's survivor did not know the nodes that it had to shut out.
The ranges' descriptors now count too.

Eight more runs killed three or five node processes at a random moment of the ledger workload, amid splits and merges,
and lost two. Each came back healthy, and its next link had the live fingerprint. They did not check which writes were lost.

## Two bugs that took a crowded machine

Both need the loss to come in the middle of a change of replicas. `TestARangeWithNoReplicaLeftComesBackEmptyForARestore` met them
five times in about 1,560 runs that shared a few cores, and in none of 1,359 after the fixes.

| What happened | Cause | Fix |
|---|---|---|
| A range with two of three replicas left was passed over, and never served again | One survivor had missed the change. It may vote only once most of the peers that it knows have checked it (R4), and they were lost | The plan counts only survivors that may vote |
| A survivor panicked at every start | Its log ended with its own removal, so the last descriptor had no serial for it | It keeps the serial under which it was stored. Eight of the later runs took this path |
