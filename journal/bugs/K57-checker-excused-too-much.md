# K57. The checker excused too much

**Found by** a reading of the [changed tests](test-changes.md). Seeds 1 to 150 pass under the stricter rules.

| It allowed | Now | Test |
|---|---|---|
| Any other reads beside an early read of a blind write | They must hold together with that writer's reads | `TestDiscardedReplayMustHaveSeenOneState` |
| The same beside an early read of a deletion | The chain of attempts is followed through it | The same |
| `span_busy` at any time after a replacement's abort | Not once the abort of a held one has succeeded | `TestReplacementThatWasAbortedMakesNoKeyBusy` |
| The same after one failed with `conflict` | Not once that call has returned | `TestReplacementThatFailedForAConflictMakesNoKeyBusy` |

**Left.** A discarded replay may have one early read among several, since [the manual](../../docs/reference/go.md) says so. `span_busy` is still allowed after a replacement that failed in another way, because its job may outlast such a call.
