# 262. Copies to a node that could not flush held up all repair

**How it showed.** An independent trial killed one of six nodes while another of the same zone could not save its engine's manifest. The dead node's ranges stayed at two replicas for 196 s, against 15 s beside a sound disk. Nothing was lost.

**Cause.** A copy that arrives waits for the disk, and keeps one of its receiver's eight turns. Later ones were not refused, as [the fix of 252](252-old-replica-silences-its-heir.md) expected.
Each waited 30 s for a turn, a move ends only after three failed copies, and such moves were all that each holder may have at once.

**Fix.** A store that cannot flush refuses copies at once. So the move ends after 10 s, and the planner shuns that store.
In one run of the trial's case, two thirds of the ranges were repaired after 25 s, and all after 55 s. The last were those whose copies had gone in before the fault was known, which takes 30 s to give up.

**Cost.** A copy that is refused during a short fault is sent again after 200 ms, where it would have waited.

**Test.** `TestStoreThatCannotFlushRefusesSnapshotsAtOnce`.
