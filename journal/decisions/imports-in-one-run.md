# An import commits only in the run that began it

**Problem.** Disks that are copied while an import is undecided, and put back after its abort, are in every byte what a power cut leaves.
The last release therefore copied each abort to the backup URLs, and asked those after a restart. That left an assumption for clusters with no backup,
and a bug for a URL that is released while it cannot be read ([2102](../bugs/2102-aborted-import-commits.md)). It also made each abort wait for the storage, and fail without it.

**Decision.** Refuse both cases. A job's record has the ID of the run in which it began, and no disk can bring a run back. In any other run an undecided import fails, unless a range shows its rows.
Purges, reverts and restores are imports. The markers, the client's call that confirmed them, and the state in which a job waited for a backup are gone. Readers pass over the markers that exist.

**Cost.** An import, held or running, must be run again after a stop of all nodes, which is any restart of a cluster of one. A commit has one more write to the status table while requests wait.

## A decision to commit

One disk's log can end in a decision that never had a majority, and that an abort overtook. After all disks are put back, that log may win the election. So a decision from another run cannot simply count.

| Option | Result |
|---|---|
| It counts | The aborted import commits: `TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook` |
| It is taken back unless a range shows it | Safe for aborts. But a run can end while its job's owner is only paused. That owner may tell one range of the commit while the heir fences another, which leaves an import in part. This is from reasoning, and was not staged |
| The first range of the span decides | One range that is down would then hold up requests in all others |
| **It is read back and *confirmed* before any range is told** | A confirmation proves that the decision had a majority, so no abort followed it. Confirming and taking back are changes of one row, so only one happens |

A commit is acknowledged only once all its ranges show it, so no acknowledged one is taken back.

What stays is a limit of any commit point. If the power fails while the confirmation is on one disk alone, the next start may drop it and fail the import. Those same disks, put back later, may keep it and commit.
Neither history has an order to abort before that cut.

## A node that stays up

The first build went by the run alone. But a spare node with no replica keeps a run going while the disks of all others are put back, and gossip does not always show that loss in time (F4).
The aborted import then committed in 3 of 6 runs of `TestAbortOutlastsTheDisksOfAllNodesButASpare`. A marker would have stopped it where there was a backup.

What matters is that some voter of the cluster's own tables was up at each moment. So each voter keeps in memory since when that has been so, and takes the earliest time that another tells it, once a second.
An import from before that time fails as in another run. The test then passed 10 of 10 runs. That costs one round of calls to those voters before an import's promise, and one before its confirmation.
While one of them is of protocol 6, only the run counts.

Not chosen: a new run whenever those voters were all down, which would also end the transactions of sound ranges; and telling every node of each abort, which misses one that is cut off.

## An order that is sent again

Disks may go back to before the job began, while its caller still repeats an order whose answer was lost. That would begin the aborted import anew, in the new run.
So the Go client first asks for the job, and sends its order with the run in which there was none. That is one more round trip for each import. A client of the last release sends no run, and keeps this gap.
The time in a job's ID would have needed no call, but a caller whose clock is behind could then begin nothing after a start.

## Beside the last release

The run lives in memory, and old nodes keep the fields of a record that they do not know. So the rule needs no cluster version, and holds during the day before version 7 turns on.

| Case | What happens |
|---|---|
| An old node began the import | Its record names no run, so its time is compared with the run's beginning. Both are times of the tables' holder |
| A rolling upgrade | The run is dated back to when the old nodes' own began, so held imports outlast it |
| An old node adopts the job | It goes by its own rule. It confirms nothing, so a decision that was written in this run always counts: that node may be carrying it out |
| A rollback | An old node writes markers for all aborts in the status table when it starts, and so has what it had |
| Disks are put back, and started with the old program | It has its old bug. Until version 7, aborts still leave it its markers ([2304](../bugs/2304-abort-lost-on-the-way-back.md)) |

Giving the job a kind that old nodes do not run would have kept them from adopting it, and left it stuck after a rollback.

**A standby** is not affected. Its loads are mirrored versions, which no abort can overtake, and its job goes on in any run.

**Given up.** After a recovery, a revived decision whose ranges have long forgotten the import is reported as neither whole nor absent, even if a backup lists its abort. No row of it shows.
