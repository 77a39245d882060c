# 239. Two more ways to hear "nothing was applied" of a link that may appear

**How it showed.** Suspected in an independent review after [bug 194](194-cancelled-backup-appears.md), and shown with tests.

| Seen as | Cause | Now |
|---|---|---|
| `job wait` exited 1 for a job that had ended with `outcome_unknown` | It gave that code for every failed job | It exits 4 |
| A backup failed with `permission_denied`, though its first try at the manifest had got no answer | A refusal was taken to settle all tries, also those of an earlier owner | After a try with no final answer, or a change of owner, the outcome is unknown unless another manifest has the place. The message has the refusal |

**Cost.** None.

**Tests.** `TestWaitForAJobWithAnUnknownOutcomeExitsFour`, `TestBackupThatIsRefusedAfterItSentItsManifestHasAnUnknownOutcome`, `TestRefusalAfterAnUnansweredTrySettlesNothing`.
