# Merges: the left range decides, the right one only obeys

## The problem

A merge moves keys between two Raft groups. The right range must stop serving before the left one starts, its
reads must be under the left one's floor, and both must survive the loss of any holder at any step (L8).

## Options

**The right range freezes itself and thaws after a timeout, by asking the left whether the merge happened.**
This was the first sketch. The question has no safe answer: after a merge and a new split at the same key, the
left range looks just as it did before, and replicas that lag could form a majority of the old right range and
thaw it. The left range would need a record of every merge it ever made.

**A transaction over both descriptors**, as CockroachDB does. Descriptors here live in each range's own state,
not in rows, so this would have needed a second kind of transaction.

**The left range replicates an intent, and drives.** Chosen. The intent blocks its splits and replica changes.
It ends in the merge command, or is marked aborted, after which the right range is told to thaw. Any holder of
the left range that finds an intent carries on with it, and every step names the right range's generation, so
a late copy of a step does nothing. It costs three entries and two flushes on each store.

## What each store must be sure of

- **The right replica is there, and frozen, when the merge applies.** The freeze is flushed before a replica
  reports it, and the merge is proposed only when all replicas have. Without the flush, a store could restart
  with the freeze lost, and find the right range's other replicas gone before it learned that it was committed.
  So a merge needs every replica, not a majority. That is acceptable for housekeeping.
- **A replica that was merged away is not deleted while its neighbour still needs its rows.** The frozen state
  holds the left range's generation. A neighbour at or below it has yet to apply the merge.
- **A snapshot may swallow replicas.** Ranges keep their start for life, so an older replica that starts inside
  a newer snapshot has been merged away.

## Traps

- A delayed copy of a split request could make a range with the ID of one that had since been merged away and
  buried. The store would have deleted it at birth, with its rows. A split now names the generation that it was
  planned for, and is refused if the keys have merged since.
- Two things were missed here and found by the simulator: a scan that waited through a merge kept a timestamp
  from the left range alone, and taking the later of the two sides' oldest times broke backup chains.
  See [the simulator's bugs](../bugs/found-by-simulation.md).
