# One table for imports after lost history

**Problem.** Whether an import may go on after the cluster has lost history was decided in four functions, between network calls, from a process's uptime, a job's
lost owners, a range's record of a loss and the backups' word. Nobody could read the rule in one place.

**Decision.** The signs are reduced to one value with four steps: intact, suspected, possible and lost. One function without I/O, in `internal/jobs/ingest/ruling.go`, takes that,
the backups' word and the ranges' findings to one of five rulings. The callers only gather and act. A test compares it with the earlier conditions in all 2,048 combinations, for running, held and decided imports.

One thing differs: a running job that is known to have met a loss now always asks the backups. It fails either way, and may give a better reason.

**Not done.** A range still keeps "recovered" and "restored" in one stored field. Stores of earlier releases have only that, so a second field would come on top of the inference and not in its place.
The ten minutes before a store's stop only choose which imports the mender looks at, and decide nothing.

## An abort is marked with the backups

If only the next link recorded an abort, putting all disks back could undo it ([362](../bugs/362-abort-lost-before-the-next-link.md)).

Once every range has accepted the abort, a marker is written at each URL, and the abort waits [up to 3 s](../bugs/K5-abort-lost-with-all-disks.md) for that. It is asked wherever a link's word was (I9), so imports decide as before.
Writing it at the decision would be wrong: a range that shows the rows overrules an abort in the status table. Waiting longer would let storage that is down hold up an abort.

What is left cannot be known from inside, and is an assumption of the guarantees: the cluster has no URL, or the node or the storage fails before the marker is stored and no link follows.
So is a chain that loses its end with its cluster, for which `restore` now takes `--expect`.
