# Bugs found by simulation

Rates are from the first run that showed each bug. Seeds name the simulator as it was then, and select other
runs now.

## By the simulator

| Effect | Rate | Cause | Fix and test |
|---|---|---|---|
| An acknowledged write was lost, with no fault | 5 of 400 | The coordinator made a part for each range *and generation*. If a route changed during the cut, a key's condition and its write went to two parts with the same first key. The holder took the second prepare for a repeat of the first | A part keeps the bounds that it was made with. `TestRouteThatChangesDuringTheCutPutsNoKeyInTwoParts` |
| One lost disk took a range away for good | 2 of 400 | Two replica changes added the same store and removed different ones. The second had passed its check of the generation, found its store added, and removed its voter anyway. That left two replicas | A bare removal always needs the exact generation. `TestChangesThatShareANewVoterLeaveThreeReplicas` |
| A range with a live majority elected nobody | 2 of about 3,700 | The holder was lost just after a replica change. The new voter had the entry that ends the joint configuration, but not the news of its commit, so it needed the old voter's vote. That one refused, having the longer log, and as a learner could not campaign | A refusal names its sender's last applied entry, and the candidate commits up to it. `TestRangeRecoversWhenOnlyTheOldVoterKnowsThatAChangeEnded` |
| A backup chain could not be continued | 3 of 1,000 | A merged range took the later of its halves' oldest times, though a chain held history in only one. A collection planned for one half could do the same | The state keeps each half's depth until a collection covers the whole. `TestMergeKeepsTheLongerHistory` |
| A new range elected nobody | 2 of about 5,000; 24 of 60 runs of one seed | A leader's claim waited at a store that had not applied the split yet. It was delivered after that leader had restarted, so the follower backed it under the new epoch, and nobody would ever release it | Early messages end with their epoch, and a store that asks for votes releases its earlier terms. `TestClaimFromBeforeARestartBindsNobody` |
| A first link's history was collected | 1 of about 5,000 | The job's owner died after publishing the manifest. The next could not reach the blob server, so the job failed, and its hold went with it | A job that fails while publishing leaves a hold. `TestLinkOfAJobThatFailedWhilePublishingKeepsItsHistory` |
| A restore was refused as `not_covered`, though its backup covered the time | 1 of about 4,000 | The job table's transaction stalled for longer than that range's history, which the simulator cuts to a second. Its next read was refused, and the error reached the caller. A later seed did the same with a snapshot from a clock 2 s ahead | A transaction's own snapshot that is not covered is a conflict. `TestTransactionThatOutlivesHistoryRunsAgain` |
| A node could not start after a loss of power | 2 of 120 | Pebble syncs a new manifest's name only together with the marker that points to it. The simulated disk kept the marker alone. We did not try to show this on a real file system | Sync the directory first. `TestManifestIsDurableBeforeItsMarkerExists` |
| A rejoining node exited | 1 of 10,000 | Its disk filled just after its new store was synced, and closing that store's log failed | That failure is ignored. `TestDiskThatFillsAsAStoreIsMadeDoesNotStopTheNode` |
| A run hung; a real node would spin for up to 250 ms | 2 of 120 | A clock that has observed a timestamp ahead of it stands still. A request that needed the next nanosecond slept for one nanosecond at a time | A least pause. `TestWaitForAStalledClockDoesNotSpin` |
| Stopped replicas differed at one applied index | 1 in 5 | The applied index had come to be saved every 64 entries, so rows ran ahead of it. No answer was wrong | A stopping store saves it. The comparison is unchanged |
| A range with two live voters never elected either | 1 of 3,000; 61 of 300 repeats of seed 3178 | A new rule has a voter put off its own campaign. Two that split the vote put theirs off at the same moment, by the same time, and so split it again | The time varies (fcc1039), and none of 300 repeats failed. `TestCandidatesThatGiveWayToEachOtherFallOutOfStep` |
| A backup said that its chain's history was gone, though the chain was whole | 4 of 3,000, once a check asked | Of two racing backups, the loser had read the old head. The winner moved the hold up, and history went before the loser's export. A schedule would have begun a needless chain | It reads the chain again, and starts over if it was overtaken. `TestOvertakenBackupStartsOverThoughItsHistoryIsGone` |
| One lost disk took a range away for good, with two replicas intact | 1 of 10,000; 9 of 200 repeats of seed 8077 | A returned store's frozen half of a merge kept out the copy of a range that had no holder to audit it against | [See failover](../decisions/failover.md#a-returned-store-that-could-not-stand-in) |
| The same, by another way | 1 of 10,000; 1 of 150 repeats of seed 371 | A stalled follower missed its holder's handoff. That holder's replica was then removed, so nobody repeated its release, and the follower withheld its vote for as long as that node lived. The next holder lost its disk | A follower that withholds a vote asks the store that it backs, which releases it if the replica is gone. `TestRemovedHolderBindsNobody` |
| A run hung | 1 of 10,000 | A compaction held a mutex while it saved its checkpoint, which stops the simulated clock. Harmless on a real one | A channel |

The lost write first looked like a fault of snapshots, since the first key that it hit was a range's start. The
clue was that every victim was a one-shot transaction under a caller's ID, whose writes are all in parts.

For the merge we weighed refusing it until both halves had the same oldest time. Every caller would then have
had to read the backups' holds, and one that forgot would break a chain. Keeping the depths needs nothing of them.

## By reading, and then a failing test

| Effect | Cause | Fix and test |
|---|---|---|
| A scan missed an acknowledged commit | It chose its timestamp in the left range, waited for a write, and went on after a merge. The right range's holder had a clock that was ahead | A merge makes a waiting read choose again. `TestScanThatWaitsThroughAMergeIsFreshOnTheRight` |
| A committed part could be aborted | A holder answered that a part was gone without checking the commit's timestamp against its ceiling. With both its clocks stopped, it could say so of a part that its successor had, and the anchor would forget the outcome. The test shows the answer, not the loss | It checks. `TestHolderConfirmsNoResolutionAboveItsCeiling` |

## Mistakes in the tests

| The test said | Why it was wrong |
|---|---|
| A node stopped by itself | It had been told to stop while its disk was full, and reported that it could not finish its log |
| An old disk went unnoticed | The node had never had a replica, so no peer remembered it and nothing was lost. A rejoin is required if the disk is empty, or if it or the old copy held a replica |
| A repeated transaction never got an answer | With a few seconds of history, a repeat cannot read its counters back. We first let the workload ask for the outcome instead. A review found that the test had been right, so the results are now stored with the outcome, and the workload is as it was. `TestRepeatKeepsItsResultsWhenTheirHistoryIsGone` |
| The rules' model never wrote again | The model sent a release once. A real replica repeats it |

## Does the rules' simulation bite?

We broke ten lines of `lease`, `command`, `txn`, `readtrack` and `chain`, one at a time, and ran 200 seeds. At first
it missed three. Ignoring the ceiling, and reporting an old one, showed once a cut-off holder's clock could jump
and a handoff could lose its release. Backing a second leader too early still does not show;
`TestBackingEndsOnlyWithItsEpochOrItsLease` covers that rule.
