# The only primary rejoined the backup of a successor that was given up

**Found by** an independent tester.

**How it showed.** A switched to B, which made a backup. B was given up, and rejoined A. A was then given a rejoin with B's URL. Both were standbys, and A had given up 50 acknowledged writes.

**Cause.** The check of [4012](4012-rejoin-takes-released-url.md) ran only where the cluster had been the backup's standby, and not where it had been its primary.

**Fix.** Both ways of rejoining make the check. If the release has left no note, B's words at A's backup tell nothing by themselves, since B followed that before its promotion too.
So a rejoin now says `FOLLOW` with its time, and one that is later than the promotion in B's backup shows that backup to be given up.

**Test.** `TestOnlyPrimaryDoesNotRejoinTheBackupOfASuccessorThatWasGivenUp`, with and without the note.

**Cost.** A few reads of the storage, and one word for each rejoin. The rejoin is not refused if the note is missing, and that word was not stored or is neither the first nor the last.
