# 1130. One stalled node held up all of a client's requests

**How it showed.** On [the fleet](../measurements/fleet-main-job.md), p99 rose to seconds whenever one node was paused or slow. Among local processes, requests for healthy nodes waited too.

**Cause.** Its calls filled the places of `DB.Go`, and the credit of the nodes that were asked to forward them. Each also grew its stack, which made the program's collections long.

**Fix.** [Stalled calls are kept apart](../decisions/stalled-calls.md).

**Tests.** `TestCallsForAPausedNodeLeaveTheOthersTheirCredit`, `TestGetsForAPausedNodeTakeNeitherTheOthersPlacesNorTheirTime`, `TestGetsForASlowNodeLeaveTheOthersTheirPlaces`, `TestStalledCallsGetSparePlaces`.
