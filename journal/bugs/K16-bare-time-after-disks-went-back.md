# K16. A feed from a bare time went on after all disks were put back

**Found by** a reading of the changes to tests.

**How it showed.** A consumer that keeps only its resolved time resumed with no error, and kept rows that the cluster had lost. Release `72cf4eef` refused that.

**Cause.** Cursors replaced the records by which the cluster judged bare times. Even after a backup had found the loss, only the chain knew of it.

**Fix.** Two signs now refuse a bare time.

- Each store notes when its runs began and ended. To disks that were put back, the lost history is a time when no node ran, so the cluster cannot have given it (F5).
  A holder's node asks the stores, and only about a time from before the last moment at which all were down. An import's `--unchanged-since` and the next page of a scan get the same check.
  The node that ends an outage also records it in one row, since new disks know nothing of it. Without that, the time passed once half of the nodes had been replaced.
- A backup that finds a link's history lost records that in the ranges. They then refuse earlier bare times, and writes that rest on reads at them (S11).

**Transactions** went on with lost reads too: an open one read on and committed, and so did a one-shot from just after the copy. They now conflict if all nodes have been down at once since their reads.
Gossip carries for how long some node has always run, as a duration and in memory only, so neither a clock nor a disk can stretch it.
The check of outages was not enough for them, as it misses the first case below. A proof in each read, as cursors have, would burden every get. A rule by the holder's own start would fail long transactions all through a rolling restart.

**Cost.** A time that a program chose within a real outage of all nodes is refused, unless it is a whole millisecond. A transaction that is open across a power cut conflicts, though nothing was lost.
Its later gets no longer use the short encoding. Each outage of all nodes writes one row.
A node of the last release does not say how long it has run, so a transaction also conflicts if it read before an upgrade began.
After a backup has found a loss, earlier changes can be listed only from a cursor, such as that of `scan --as-of T --with-cursor`.

**Open.** Until a backup finds the loss, a bare time passes in two cases.

| Case | Why |
|---|---|
| It is from the 2.3 s after a copy of running disks | A store's durable bound runs that far ahead. Take a power cut just after a time was given, and a copy from the last sync before it, with a write in between. Disks and time are the same in both, and the first must resume. Only a write for each time that is given would part them, and [a feed writes nothing](../decisions/cursors.md) |
| It is a whole millisecond | That is taken for a time that somebody chose, which may lie in a real outage. One in a million of the cluster's timestamps is one |

A tester of the fix found four more. A node of the last release passed for running at any time, and now has no say. The others are open, and no fix has been run:

| Case | A fix to try |
|---|---|
| A feed of the last release's library does not say that its start is bare. A holder of that release checks nothing | Have new feeds say that they have a proof, and check all other starts. `TestEarlierLibrarysFeedIsRefusedATimeThatWasPutBack` is expected to fail |
| All clocks go back with the disks, so a transaction's time lies in the new run | Have it send its reads' age by its own monotonic clock. `TestTransactionCommitsOnNoLostReadThoughTheClocksWentBackToo` is expected to fail |
| One clock is behind at the restart, so its store dates its run too early | Drop the estimate of the start while the clock is wrong. It has no test |

**Tests.** `TestBareTimeIsRefusedOnceABackupHasFoundTheLoss`, `TestBareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss`, `TestBareTimeFromAfterACopyOfAllDisksIsRefused`, `TestBareTimeFromWhenOneNodeWasDownResumes`.
`TestBareTimeFromLostHistoryIsRefusedOnceTheDisksThatWentBackAreGone`, `TestOpenTransactionCommitsOnNoReadThatWasPutBack`, `TestTransactionsGoOnWithNoReadFromMomentsAfterACopyOfAllDisks`,
`TestTransactionOutlastsARestartOfEachNodeInTurn`, `TestScanOutlastsAPowerCutButNotDisksThatWentBack`.
`TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused` is expected to fail.
