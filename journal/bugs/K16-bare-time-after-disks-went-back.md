# K16. A feed from a bare time went on after all disks were put back

**Found by** a reading of the changes to tests.

**How it showed.** A consumer that keeps only its resolved time resumed with no error, and kept rows that the cluster had lost. Release `72cf4eef` refused that.

**Cause.** Cursors replaced the records by which the cluster judged bare times. Even after a backup had found the loss, only the chain knew of it.

**Fix.** Two signs now refuse a bare time.

- Each store notes when its runs began and ended. To disks that were put back, the lost history is a time when no node ran, so the cluster cannot have given it (F5).
  A feed asks the stores once, after its first export, so that its proof covers any loss from then on. Unlike the guard of `72cf4eef`, this has no table and no file of its own.
  A one-shot transaction's `read_timestamp` and an import's `--unchanged-since` get the same check, since a tester showed that they built on lost rows.
- A backup that finds a link's history lost records that in the ranges. They then refuse earlier bare times, and writes that rest on reads at them (S11).

**Cost.** A start at a bare time asks up to three nodes one question. A time that a program chose within a real outage of all nodes is refused, unless it is a whole millisecond. A Go program needs the new library.
After a backup has found a loss, earlier changes can be listed only from a cursor, such as that of `scan --as-of T --with-cursor`.

**Open.** Until a backup finds the loss, a bare time passes in three cases.

| Case | Why |
|---|---|
| It is from the 2.3 s after a copy of running disks | A store's durable bound runs that far ahead. Take a power cut just after a time was given, and a copy from the last sync before it, with a write in between. Disks and time are the same in both, and the first must resume. Only a write for each time that is given would part them, and [a feed writes nothing](../decisions/cursors.md) |
| It is a whole millisecond | That is taken for a time that somebody chose, which may lie in a real outage. One in a million of the cluster's timestamps is one |
| Half of the nodes have been added or replaced since | Those that are gone may have been running. A table could keep their word. That was not tried |

An interactive transaction of Go, Python or Java that stays open while all disks are put back is not checked, since its commit goes straight to the ranges.
`TestOpenTransactionCommitsOnNoReadThatWasPutBack` is expected to fail.

**Tests.** `TestBareTimeIsRefusedOnceABackupHasFoundTheLoss`, `TestBareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss`, `TestBareTimeFromAfterACopyOfAllDisksIsRefused`, `TestBareTimeFromWhenOneNodeWasDownResumes`.
`TestBareTimeFromMomentsAfterACopyOfRunningDisksIsRefused` is expected to fail.
