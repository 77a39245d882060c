# 3102. A failover beside a slow follower took 10 to over 30 s

**Found by** an independent tester, who looked for the cause of [the fleet's collapse](3102-a-swamped-node-stays-swamped.md).

**How it showed.** Nine nodes with 3,000 ranges carried 30,000 calls a second, and one was robbed of 90% of its time. When another was killed, hundreds of ranges had no holder for 10 to over 30 s, and at times the client got no answer for any range.

**Causes.**

1. Leaders sent the slow follower every entry of every range. Seconds of them waited in its sockets, and the ranges that came to need it waited behind those.
2. A candidate gave a vote up after 120 ms, which is less than the slow voter takes. Its timers allowed for a voter's backlog, but a process that is stopped has none: its messages wait in the kernel. It also repeated polls every 30 ms and questions every 10 ms.
3. The slow node never ran for long enough to find the dead one silent, so every election waited for the end of support.
4. A new leader that might not yet claim from the absent follower never counted its claim to the other as sent, and repeated it at each tick.
5. Calls for the lost ranges took all places of `DB.Go`.

**Fix.** In the same order:

1. A slow store that answers late is [rationed](../decisions/rationing-slow-followers.md).
2. Timers allow for a slow store's pace, which follows from the vitals that it tells already. A new leader sends it the entries that it lacks in one step.
3. A slow store finds another silent once it has stood still twice, and heard only others in between.
4. The first claim counts as sent.
5. Once `DB.Go` is full, calls for ranges that have had no holder for 3 s fail with `overloaded`, if they are 1,024 or more.

`cannotCommit` also visited all replicas for each stalled range. One count now does for 0.1 s. `status` names the step that takes a lagging node's replicas away.

**Tests.** `TestFailoverWaitsBehindNoEntriesForASlowFollower` takes 0.3 s of simulated time for its slowest write, and 25 s to over a minute without rationing. The others are `TestCandidateAwaitsTheVoteOfAStoreThatStandsStill`,
`TestSlowStoreThatKeepsStandingStillFindsAnotherSilent`, `TestCallsForALostRangeLeaveDBGoItsLastPlaces`, `TestRationedFollowerIsCurrentOnlyWhileItKeepsUpAndNeedsNoCopy` and `TestRangesChangeTheirShapeBesideARationedFollower`. The fourth cause has no test of its own.

**Cost.** A rationed follower has each entry up to half a second later, and a range takes 0.2 s to turn to it. A call under `DB.Go` can now fail before its context ends. No format changes.

**Still open.** The loss of a whole zone beside such a node, and the swamped holder of the fleet. [The decision](../decisions/rationing-slow-followers.md#what-is-left) has both.
