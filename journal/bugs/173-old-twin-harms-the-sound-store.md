# 173. An old copy of a store had the sound one marked as put back, or as old

**How it showed.** Found by an independent trial. The machine that a node had [moved from](129-store-left-behind.md) booted again. Its process exited as it should, but the sound store
counted as put back from then on. Once that had happened to all three stores of a range, its feeds were refused. The test for this found worse: when two such machines booted together,
a sound store set itself aside and was rebuilt.

| Cause | Fix |
|---|---|
| A store gossiped its runs from its start. Two histories of one store mean that it was put back (F4), whichever of them is the sound one | A run is shown only once some range could commit with it, and only up to a position that a peer has echoed. A copy that is refused, or an original that was paused while its copy took over, shows nothing new |
| The two copies accepted each other. Each then remembered a run that the other's sound store lacked, and said so (R4). A node that had been off since the move could do the same | Before it meets any peer, a store asks up to twelve nodes for its own record. If that has a run which the disk lacks, and the store is running at the record's address, this one is the old copy |

**Not taken.** A peer could forget a run that it had accepted, once the sound store turns up. It would have to prove that it had counted no vote or acknowledgement of that run, and
R4 would rest on that proof.

**Limits.** A copy that gets no answer within a second, or starts while the sound store is down, is left to R4 as before. That may cost the node a life, but no write.
Copies of all three stores of a range that reach only each other are a second history, and count as one.

**Cost.** Up to twelve calls at each start. If one goes unanswered, the store opens a second later, within the 1.8 s that it waits for its old promises to lapse.

**Tests.** `TestStoresThatWereLeftBehindDoNotMakeTheSoundOnesCountAsPutBack`, `TestRunsGoNoFurtherThanAPeerKnows`.
