# Work that cannot fit, and a schedule's pace

**Problem.** A dry run passed for 300 MB on a disk of 256 MiB, and the restore then filled that disk for all writers. A decommission stood still without naming a cause.

**Decision.** `balance.Work.ShortageOn` holds some copies of some bytes against the stores' room, with no store taking more than one copy. All refusals at a start come from it.
A wrong refusal could block a restore in a disaster, so each doubt counts for the work: a silent node's room counts, zones do not, and the size is a lower bound.

| The size of a restore could be | Verdict |
|---|---|
| The links' weight | It is uncompressed, and includes what was overwritten, deleted or aborted. It serves as the upper bound, so most jobs read nothing for the check |
| The objects' stored size | Still includes those, and says nothing of a narrow span |
| A size in each manifest | Old chains lack it, and it holds only for a link's end and all its keys |
| 32 merged samples of up to 1 MiB, compressed as the engine would, less three standard errors | Chosen. It gave 286 MiB for 300 MB of random values |

An import's size is known only once it is sorted, since a file's size says little about its rows. The sorters sample their frames in the same way.
One that may skip rows or has duplicates is not judged.

**Limits.** Room that the log or the shelf would give back counts as used. A decommission counts no silent node's bytes, since its replicas may have been rebuilt. Two jobs that each fit are not added up.

## A schedule's pace

Under `--every 5s` and writes at twice `backup_rate`, links took 4, 8, 16 and 31 s, because the rate doubled only each hour.
An incremental's now doubles with each tenth of its schedule's interval. The same backup was then at most 5 s old, against 4 s at the default rate.

| Option | Verdict, by calculation |
|---|---|
| Double once an interval | At twice the rate, a link still takes longer than the interval |
| Keep the rate until the link is nearly overdue, and then rise steeply | Its peak is about 40 times the rate, where four would do |
| Hurry full backups too | One of a terabyte would go unpaced within a minute, and still miss its interval. Interim links cover a regular one |
