# 334. A client that fell behind never came back

**How it showed.** A program with a goroutine for each request was paused for a second at 75% of its top rate. It then answered a few hundred calls a second for good, with a gigabyte of stacks.
So did one that was offered 1.5 times that rate. That broke P10.

**Cause.** A handle's sender and receiver queued behind tens of thousands of callers. The client then held new calls back, which kept their stacks alive, so each further call needed a fresh one.

**Fix.** Callers send and receive when those are late, cheap calls are not held back, and a swamped process fails new calls at once. `DB.Go` waits before there is a goroutine.
[The decision](../decisions/client-backlog.md) has the options and figures.

**Cost.** Without `DB.Go`, calls fail until the backlog is gone.

**Test.** `bench/backlog` shows the whole, which depends on timing. `TestPollsAloneTakeInAllThatComesAndThenItsEnd`, `TestCallerSendsAQueueThatTheRouterIsLateFor`,
`TestOnlyALoadThatNothingBoundsSwampsAProcess` and `TestStarterKeepsTheRunQueueShort` hold its parts.
