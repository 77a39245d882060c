# 1602. Four tests failed once each on a starved machine

**Found by** a run of CI, beside other work that brought the load to as much as 170 on 32 cores.

## `TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook`

**How it showed.** Its scene never came about: the decision did not reach the first node's log.

**Cause.** The test silences that node from the first message with the decision's bytes. If the node had lost the lease, that message was a request to the new holder, and no log got the entry.
With the lease moved away on purpose, both cases failed in just that way. Forty runs in a process that kept being paused did not show it, but five showed [1790](1790-task-gave-up-untried.md).

**Fix.** The test drops such a request, and gives the lease back until the entry is proposed. No assertion changed. It then passed 3 of 3 runs with the lease moved away, and 40 of 40 with pauses.

## `TestLapsedCertificateLosesItsOpenConnections`

See [1791](1791-late-timers-kept-a-connection.md). The test is unchanged, and passed 9 of 9 runs under `-race` with pauses of up to 2 s.

## `TestManySplitsAreDealtOutAsTheyAreMade`

**How it showed.** One node got 16 replicas, where 30 to 90 are required. Ten copies on one core failed 39 of 40 runs, and 30 of 40 at `c0f6c2cb`.

**Cause,** by reading. A deal rightly leaves out nodes that seem slow or silent, and a starved machine makes some seem so.

**Fix.** The test runs in the simulator, with the same sizes and limits. Its cluster is now ten seconds old, where it had only just started.

## `TestBurstInAClientThatIsShortOfCPULeavesNoTrace`

**How it showed.** 86 transactions a second in the burst, where 95 were required.

**Cause.** It compares the burst's rate with capacities measured before and after. With 40 busy loops on its two cores during only the burst, it got 7 where 254 were required, and the old rate was back afterwards. Without them it passed 3 of 3.

**That was a wrong guess.** It failed again in CI, on cores of its own. An independent tester then had it fail 5 of 5 beside one busy process, with 35 to 242 a second, and found a bug of the product.
A swamped process failed only cheap calls at its door. Each excess transaction therefore began, found its route and made a waiter before its window shed it, and that alone took the cores.

**Fix.** The door fails any new call of a client. While a backlog is being shed, those refusals count as its growth, so that it does not seem to have ended. The test is unchanged.
Beside one busy process it passed twice, with 595 and 365 a second, on cores that builds also used.

**Tests.** That one, and `TestBacklogGoesOnBeingShedWhileTheDoorFailsItsExcess`.

**Cost.** A program that starts transactions without any bound, faster than its cores run them, now has some fail with `overloaded` before they begin. Every call pays one more atomic add.
