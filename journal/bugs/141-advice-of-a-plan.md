# Bug 141: `recover` named a time that was not whole, or a revert that could not work

Found by reading the fix of bug 130. An independent trial of the tools also showed the idle range.

| Seen as | Cause | Now |
|---|---|---|
| After a second, unrelated loss the plan said that all transactions were whole as of a time after the first | What a recovery leaves in part stays so, and the plan looked only at losses that the cluster was not yet over | Surveys say when each replica last lost history, and the plan names that loss beside its time |
| The advised `revert --to` failed with `not_covered` if a range started empty | An empty range has no history. If it was the only change, the plan did not say that transactions show in part | The plan says to restore it, and to revert the keys around it to the same time |
| It also failed if a changed range had been idle for longer than `history` | The time is that range's floor, and other ranges have collected it | The plan says that only a backup helps |

**Not chosen.** Naming the first loss's time: it may have been reverted long ago, and going back to it would give up all writes since. A later time for an idle range: nothing on a stopped
store proves that it missed no write. Each backup raises every floor, so with a schedule the time is no older than the last link that the survivor saw.

**Tests.** `TestPlanAdvisesOnlyARevertThatCanWork`, `TestALaterPlanAdmitsTheSameLossUntilTheClusterIsOverIt`, `TestARangeWithNoReplicaLeftComesBackEmptyForARestore`.
