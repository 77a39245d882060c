# K12. The test of a repeat that applies twice after `recover` was rewritten

**Found by** a reading of the [changed tests](test-changes.md).

**Now.** Each of its cases has a test that requires a refusal, or one application.

| The commit | Test |
|---|---|
| Came from a backup | `TestRepeatOfARestoredCommitWhoseOutcomeIsLostAppliesOnce` |
| Is from before the upgrade ([1329](1329-repeat-of-a-commit-without-a-receipt.md)) | `TestRecoveryRisksNoRepeatOfACommitFromBeforeReceipts` |
| Reached the survivor as a follower | `TestRepeatsAreRightWhereTheSurvivorWasAFollower`, which is new |

**Left.** With `--allow-repeats` the first assertion would still fail. That flag is the operator's word that nobody will repeat an ID, and `TestRecoveryRisksRepeatsOnlyIfAllowed` requires that it is asked for.
