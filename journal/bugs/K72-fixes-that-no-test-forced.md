# K72. Fixes that no test forced

**Found by** a reading of the journal. No fault was found in the product.

| Fix | Test | Seen to fail |
|---|---|---|
| A backup whose key is lost publishes nothing (bug 142) | `TestBackupWhoseKeyIsLostMeanwhilePublishesNothing` | Without the check, the backup succeeds |
| A commit with a claim gets no `conflict` on a guess (bug 188) | `TestCommitWithAClaimHasNoConflictOnAGuess` | With both guards taken out: the holder's for own IDs, and the gateway's repeat |

**Left.** The whole sequence of bug 120 is still not staged. `TestReadsUnderAnOwnIDGetNoEarlyVote` requires that its first step cannot happen.
