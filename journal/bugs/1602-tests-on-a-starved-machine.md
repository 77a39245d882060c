# 1602. Four tests failed once each on a starved machine (open)

**Found by** a run of CI, beside other work that brought the load to as much as 170 on 32 cores.

| Test | How it showed | Tried |
|---|---|---|
| `TestManySplitsAreDealtOutAsTheyAreMade` | One node got 16 replicas, where 30 to 90 are required | Ten copies on one core failed 39 of 40 runs, and 30 of 40 at `c0f6c2cb`. On six cores, both passed 20 of 20 |
| `TestLostHistoryDoesNotReviveADecisionThatAnAbortOvertook` | Its scene never came about: the decision did not reach the first node's log | Ten copies on two cores passed 40 of 40, as at `c0f6c2cb` |
| `TestLapsedCertificateLosesItsOpenConnections`, under `-race` | A caller that had dropped an authority still reached the blob server after 5 s | Twelve copies on two cores did not show that; one failed in its set-up |
| `TestBurstInAClientThatIsShortOfCPULeavesNoTrace` | 86 transactions a second in the burst, where 95 were required | It passed 4 of 4 on cores of its own. At `c0f6c2cb` it failed 1 of 2 on shared cores |

**Cause.** Not traced. By reading, a deal leaves out nodes that seem slow or have not been heard within 2 s. In the second test, the lease may have left the first node before the decision was proposed.

None of the tests was changed.
