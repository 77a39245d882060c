# Tests that were changed since `50e7911d`

A model that wrote none of these changes read every deleted or changed line of the tests, the checker, the load, the planted bugs and `.ci`. It ran none of them. No test file was deleted.
Changes that only add a test, a case or an assertion are left out, as is plumbing. [The earlier changes](#tests-that-were-changed-since-7f87533c) follow.

Two later changes have had no such reading. The slip `lost nodes return alone` now requires that they exit ([4014](4014-lost-nodes-served-beside-their-successor.md)), and `NodesThatJoinTheRunOfAFencedPrimaryTakeNoWrite` has a third case.

## Weaker

| What | What is no longer checked | What is left |
|---|---|---|
| The faults' `disks-back` accepts the problem "Disks have been put back" | It does so until the backups that should end it. It never requires the problem | No other problem is excused. `StatusTellsOfDisksThatWentBackToBeforeALink` requires that it comes and goes |
| `EveryFixtureOpens` looks for rows only below the index entries of the vacant span | The upper end is left out for the one fixture that has an index | That is the span which the code clears |
| Three planted bugs, of X10, I3 and N5, are caught by new unit tests | That their scenes can catch them | The scenes are unchanged, and [had caught them only by chance](4091-planted-bugs-missed-by-chance.md) |
| The planted bug "a follower reads past a promised import" | It takes away all of the check for a plain range, and so is easier to catch | Its test is the same |
| `RecoveredStandbyIsPromotedOnlyOnceItHasAddedKeysAgain` | The state while the order is pending, which now shows as `promoting` | The refusal, the state after it, and the fingerprint |
| `SwitchLeavesOneWriterWhateverFailsAtAnyStep`, in one case of 35 | That both clusters turn healthy before the repeat. An order no longer outlives its standby's stop, so they cannot | Both must say that no cluster takes writes, and the repeat must lose nothing |
| The fake webhook of `test/sinks` | Every refusal has `Retry-After`, if only of 0, so none comes without that header | All assertions |
| `RandomHistoriesAreSafeAndEndSteady` has three more moves | Its steps are as many, so each earlier move comes 15% less often, and each seed has another history | All assertions, which now also cover rationing |
| The recovery tests silence a node before they cut its power | Survivors no longer get an old disk by chance, which had [shown a bug](K81-old-survivor-stops-a-recovery.md) in 3 runs of 150 | All assertions. That bug is open, with a marked test |
| TypeScript's `calls share a connection` has one endpoint | That a client with several keeps to one node's connection. Hedges had opened more | The same limit |
| The tests beside a released program | The upgrade page is now played from `901ef8be`, and no longer from `7f87533c`. Feeds and old disks stay with `7f87533c`, and are not tried beside the last release | The rolling upgrade runs from both |

## As strict, or stricter

| What | Why |
|---|---|
| The load's reverts, and three tests, give `RevertUnproven` | That is what a revert did before. The new proof is not tried under faults |
| `PlanAdvisesOnlyARevertThatCanWork`; the types of DuckDB and Arrow; the export's manifest; `BadInputChangesNothing` | Only an exact text has changed: `--unproven`, nine digits, `_manifest.json`, "is a directory" |
| `StandbyStopsWhereThePrimaryLostHistory`, `PromotionRefusesAnExpectedHeadOfLostHistory` | They wait for exactly one named problem, in place of none |
| `StandbyThatIsTooLateForItsSwitchDoesNotTakeOver`, `SurvivorsOfHalfOrFewerBecomeAnotherCluster`, `OnlyAnObjectOfBoundedDepthIsTaken` | They required bugs 4003, 4014 and 4025, and now require the opposite. The last is `OnlyAnObjectIsTakenButAtAnyDepth` |
| `EveryTypeOfArrowImportsExactly`, `FoldersThatNameAColumnAddIt`, and "another's index" of `ValuesThatTheFooterExplains…` | They required that a zone, a column or an index be dropped. They now require it, or a refusal |
| `HeapLimitYieldsToHoles` | Its four cases by mapped size went with that input. The other three are the same, and two new checks want half of the limit |
| `ANewSinkThatHasWaitedBeyondTheHistoryStops` | It also runs with `history` raised, and waits until the deletion is collected. Its assertions are the same |
| `PrimarysRule` | "fenced" has the fence's own word, and a new case has a stop without it |
| `GetsOfAnEmptyClustersPresentLeaveItsFirstLoadReadable` | It must now pass. Its mark has moved to the same scene with a named time |
| The race stage ends a scene at a count of writes | A hang no longer passes, and [the point is the same on every machine](4090-race-stage-depended-on-the-machine.md) |
| The planted bugs of S12, S14, H5, I10, W2, X1 and R2 that cite moved code | Each makes the same mistake. That of R2 also takes away the engine's new check, so its test must notice by itself |
| `test/access` lists `Lookups.Keep` as having no keys | It is a new call, which a test of shared indexes makes |

# Tests that were changed since `7f87533c`

A model that wrote none of these changes read every deleted or changed line of the tests, the checker, the load and the planted bugs. It also compared the names of all tests at both ends.
Changes of plumbing alone are left out.

## Weaker without need, and mended

| Test | What had happened | Now |
|---|---|---|
| Six in restore's `reports_test.go`, from `BackupWhoseManifestIsInDoubtSaysOutcomeUnknown` on | New tests were written over their file by mistake | Back unchanged, and they pass |
| `BackupRightAfterARecoveryKeepsAListedAbort` | Deleted, so nothing looked at the links and restores of that scene | Back. No restore has a row of the import, and no link calls it whole |
| `BareTimeIsRefusedBeforeAnyBackupHasFoundTheLoss` | Its time came from `Now`, which has gained a stamp | The time is bare again |
| `LossIsToldHoweverOftenTheStoresHaveStarted`, `BareTimeIsRefusedOnceABackupHasFoundTheLoss`, `EveryUseOfALostTime…` | Their text still passed, but by the new refusal of any time from before a stop of all nodes. A planted bug of F4 was missed | Their feeds also ask with `Unproven`, which only a recorded loss refuses |
| `LongUpdateKeepsItsLocksThoughRenewalsAreLate` | On the fixed runtime its four scenes were the same one, and a planted bug of X10 was missed | Each has its spell at another moment |
| The search with one old disk | It ran only with hedged reads, which are off by default | Its earlier endings run without them again |
| `IteratorThatEndsWithItsContextImportsNothing` | A new wrapper of the context took its second of lateness away | Late through any wrapper |
| `NowCoversCommitsOfAPairThatWasAloneWithWrongClocks` | It wrote a key of the cluster's own tables, of which `Now` promises nothing | Also users' keys, while the members' lease lasts |

## Weaker, by a decision

| What | Why it stays |
|---|---|
| After a recovery, an aborted import whose ranges have forgotten it ends as `outcome_unknown`, and the backup lists `aborted` and then `partial` | Backups are no longer asked. No row shows. See [imports in one run](../decisions/imports-in-one-run.md) |
| Two planted bugs of R6 are caught by a unit test, and no longer by stores and the search | They showed only with the news of starts dropped, as in protocol 5. That mode was tried again, and fails on sound code: a holder now stands in for a voucher by that news |
| The rolling upgrade excuses one `conflict` for each client, once all nodes have gone back | No node keeps the run's ID then. It does not check which conflict that is |
| `LongReadsAndGetsOfOneSenderDoNotHoldEachOtherUp` always has four workers | With one for each of dozens of cores, its node is overloaded. Its limit is that of a machine of four |
| `HedgesStopWhenAllNodesAreSlow`, which is new, failed at random on allowing no hedge while its stage was set. It now allows under 1% of 2 s of calm reads | Leases still move then. Its main assertion is the same |
| Cluster tests of eleven packages run on simulated time and one thread | Goroutines no longer run at once there, and work takes no time. The race detector still runs them. The gateway, the CLI, `test/access`, `test/e2e` and `test/faults` keep real threads |

## Outdated, and replaced by one as strict

| Decision | Tests | Replacement |
|---|---|---|
| [Stamps](../decisions/stamps.md) | Uptime's two. Those in which a scan, a bare time or a whole millisecond passed a stop of all nodes | They now require the refusal, and that a cursor or `Unproven` passes |
| | The load, the ledger and `disks-back` read the past with `Unproven` | So they get the answers that they got before, and the checker holds each to the record. It has lost no rule, and gained `read-order` |
| [Imports in one run](../decisions/imports-in-one-run.md) | Twelve of abort markers and of waits for a backup | `AbortOutlastsAllDisksBeingPutBack`, which needs no backup; `RevivedDecisionFailsThoughNoBackupCanBeRead` |
| | Held imports across a stop of all nodes, the fixtures' too | They must fail with no row. They must outlast restarts in turn, and the rolling upgrade commits one of the last release |
| | The rulings, compared with an earlier release's in 2,048 cases | `Rulings` has 19 cases, which reach every line of the smaller rule |
| [One history](../decisions/one-history.md) | A minority that served users' keys; a lone node that took operators' calls; the old backup URL after a recovery | The same scenes and limits on the cluster's own tables, or with a node's certificate. The refusals are asserted |
| [The fence](../decisions/fence.md) | Plain promotions beside a live primary; the slip that lost writes in a switch | `--drill` with the same assertions. The switch must lose none |
| [Blanks](../decisions/blanks.md), [stops](../decisions/stops.md) | A restore to before the cluster was filled; a forged link across a promotion; a purge schedule after a power cut | The refusal, and still no early row; the release's own files; the schedule is set again, so the stop hides nothing |
| [Protocol 7](../decisions/way-back.md) | Those that posed as protocol 4 or 5, TypeScript's too; the lowered whole time of older stores | The same against protocol 6 where the gate remains; `older_test.go` |
| [Absences](../decisions/absences.md) | A silent node of 1 TB was awaited for over four hours | Half an hour, or five hours once it is drained, each to the minute |
| Whole input ([2108](2108-pipe-whose-producer-died.md)) | Three of pipes | Their cases, and more |

## Skips, marks and promises

- The new skips are under `-short`, and CI runs each such test without it. New tests of cold reads also skip where the disk or the file system cannot show their case.
- No test has gained the mark of a known issue or an assumption.
- `guarantees.md` has five new assumptions, each narrower than the bug or assumption before it: `--trust-pipe`, `--lost-are-off`, `--no-standby`, a time that is sent without its stamp, and a primary that cannot see its fence.
- It promises less progress: keys need half of the members and, after a stop of all nodes, the cluster's own tables. Such a stop ends open transactions, scans and undecided imports.
- `recover` refuses a last replica of the cluster's own tables that is known to be outdated. The last release went on from it.

## Changed by this reader

| Test | Why it failed | Change |
|---|---|---|
| `FirstCallAfterAStopOfAllNodesBelongsToTheNewRun` | The system: [2350](2350-now-without-a-run.md) | None |
| `RestoreThatTheRangesShowSucceeds…`, `JobLearnsTheDecision…` | The system: [2351](2351-one-restart-ended-an-import.md) | None |
| `RecoveryLeavesNoTransactionInPart`, `ImportThatTheClustersOwnTablesLost…` | Their scene took the tables off a node as if they had moved, which `recover` now refuses | It leaves no such sign. The assertions are the same |
| ageing's `AHeldImportAbortsItselfAfterADay` | It passed the day by restarts, which now end the import | No restart, and the cause is asserted |
| `RunbookAccidentalDelete`, `RunbookFullDisk` | They imported a plain pipe | `--rows 1` |

## With permits, hedges by default, separate runs and backup format 5

Another model, which wrote none of these changes, read every changed line of the tests, the planted bugs and `.ci` since 9fd01eab.

### Weaker without need, and mended

| Test | What had happened | Now |
|---|---|---|
| `PartsOnOneKeyAreWrittenInCommitOrder` | Its wait went from 300 to 25 ms, since a holder now asks about a part after 30. A resolution still waits for the range's next write then, so its planted bug of X9 was missed | The test makes that write. The bug is caught five times of five |

### Weaker, by a decision

| What | Verdict |
|---|---|
| The stores' tests, and all but one ending of the search, run without permits, which users have on | **A gap, with no bug found in it.** With permits on, 332 of the 343 tests pass, and so does the search at its default depth. Ten of the others script what permits end: a cut-off holder that proposes, an idle one that answers at once or sends nothing, or a lease that needs none. In `StarvedStoresElectWithoutAStorm` the stores had sent their 80 messages a range with half of the ranges still unheld |
| `RestingNodeNoticesSilenceAsSoonAsABusyOne` has a node that only one router cannot hear | Sound. A moved lease is now found before that timer, so the old scene would not reach it. The bounds are the same |
| The fake store counts inquiries apart from requests | Sound, and `SlowRequestsFinish` bounds them |
| The backups' model restores only by `StateInSheets`, and takes every sheet | Stricter in order and fingerprints. Sheets that a caller declines are left to other tests |
| Limits against hangs: 60 minutes for work that yields, and `test/watchdog` for seeds and scenes | Sound. None is an assertion of a test, and a timeout is no catch of a planted bug. A loop still ends by its CPU time. A process that stays stopped or in a disk's wait now ends only by the outer limit |
| New tests whose limits were set after a run: 400 ms in `TransactionsLeaveASilentNode`, and 150 of 360 in `ManySplitsAreDealtOutThoughThatTakesSeconds` | They show the fix, and no target. The first follows from X17's 250 ms |
| Two new scenes of indexes whose disks go back now use copies that the cluster finds out | Sound. The others lay outside the assumptions, and the manual asks for `index check` there |

### Outdated, and replaced by one as strict

| Tests | Replacement |
|---|---|
| `PacerHoldsOnlyAfterACrowd` | The rule moved to the batcher, and `OnlyIndependentCallersAreHeldForACrowd` tests it there |
| `IndexFollowsRacingMoves`, of a recipe that left the manual | `OneOfRacingTrucksGetsAPlate`, of the new one |
| `UnknownFormatVersionIsRefused`; `RangeWithLiveRowsTakesABlockLittleByLittle`; `FollowerAnswersWithoutTheHolder` | Version 6; rows as large as the new step; twice H4's new time. The assertions are the same |
| The control half of `ReadsDoNotWaitForAKilledOrPausedHolder` | It turns `quick_failover` off too, and still requires the long wait |
| `HolderWhoseLoopHangsInAReadLeavesItsRange`, whose split no longer reads on the loop | A new holder's read of a large part hangs there instead, with the same assertions. It no longer has a holder that was already serving |
| The search ends a history at its first loss | The test has failed by then |
| Planted bugs of L2, H1, A4, R2, R6 and X3, whose text moved | The same edits. That of R6 was run again |

`CallsThatWaitForCreditFollowTheLease`, `InheritedPartIsSettledByItsAge`, the fault suite's slice and the models of `lsm` and `mvcc` became stricter.
Four tests lost the mark of a known issue with their limits unchanged, and two new tests have it: Arrow's lists, and a failover beside a starved node. `guarantees.md` has no new assumption.

### Two later changes, read by a second model but not run

| Test | Verdict |
|---|---|
| `TransactionFromDuringARestoreHasAKnownOutcome` (31076a5a) writes only inside ranged reads, not inside every blob call | As strict: only a ranged read could match before, and the assertions are the same. After a restart writes wait for the look for a fence, which lists and gets but reads no range. The hook's write inside that look ignored the look's deadline, so each waited for the other. An S3 store that hangs is given up after 3 s (`callWithin`), and writes go on. Nodes reach no other kind of store |
| `PartsOnOneKeyAreWrittenInCommitOrder` (17cf6974) makes the write that carries the resolution | Stricter. The assertions are the same, and it still looks before the holder asks at 30 ms. With X9's planted bug the second part is now written by then, which fails the test |

The slip `old disk mounted` failed in about one run of eight on a busy machine. The node's replicas had been rebuilt elsewhere, so no range needed its disk, and the wrong one rightly got a new life.
Replicas moved there, and the test then threw that disk away too. It now has the two nodes share a range first. Another model found no assertion weaker and no fault of the product, but an old disk that shares no range is no longer played.

## With recovery while running, rejoining, and tests that repeat

A third model, which wrote none of these changes, read the changed lines of the tests, the planted bugs and `.ci` since 2680a148. It ran only those that it mended.

### Weaker without need, and mended

| Test | What had happened | Now |
|---|---|---|
| All 18 of `test/sinks` and `test/parquet` that run on simulated time | CI skipped them. Its ordinary stages leave out such tests, and the new stages looked for their packages only by `main_test.go` | The stages find them, and they pass there, also under the race detector |
| `NodeThatIsShortOfCoresToleratesNoLateCommits` | It reset the credit before each period, and so saw only a cut in the last. The case of one stall would have passed with a cut at that stall | A cut in any period counts |
| `CutOffHolderServesNoStaleRead`, `GetDoesNotPassBelowAWrittenPart`, the repeat of an own ID after a recovery | Their authors found that their planted bugs were missed, with permits on or by a race | The first runs without permits again, the second both ways, and the third has a scene of its own |

### Weaker, by a decision

| What | Verdict |
|---|---|
| Under the race detector, each seed and scene of the simulator ends after 30 s of CPU | **Weaker.** A race in the later part of a long scene is no longer found. Its assertions still run to the end without the detector. A hang counts as a sample there too |
| Tests on simulated time run in CI only on the runtime that repeats | **Weaker.** CI sees one order of goroutines for each test and version of the code, where each run used to try another |
| `EvenlySlowClusterMovesNoLease` has `quick_failover` off for the 7 s around its slowdown | **Weaker, and it hides what the default does.** The old scene failed in one run of three: when all links turn slow at once, holders are ousted. The test now shows only that a cluster which is already slow moves no lease. No test marks the rest |
| `NodeThatIsShortOfCoresToleratesNoLateCommits` has commits of 50 ms, not 100, after a second of holding back | Stricter where it requires a cut, and weaker where it forbids one: those two cases fail at 100 ms. That follows from [the decision](../decisions/credit-on-a-fleet.md) |
| Tests on real sockets that forbid levelling also turn `quick_failover` off | Weaker: they no longer meet permits. On simulated time they do |
| The stores' tests run with permits and hedges | It closes the gap above, and opens a smaller one: few of them now cover a cluster whose upgrade is unfinished. Two were blunted, and planted bugs showed it. One that has no planted bug could be blunted unseen |
| `StarvedStoresTakeOneBackThatHasLostItsLastSplits` stays without permits | As before. With them it takes about 11 s of its 10, so its limit is not shown for the default |
| The courier's case `slow` delays only the request's own messages | Weaker: a peer that is slow in everything for 400 ms now counts as silent, and the case no longer plays that |
| `PrimaryThatWasPausedTakesNoWriteAfterATakeover` repeats on `unavailable` | Sound. No write may succeed, and the last answer must be `read_only`. It no longer requires that at the first try |
| Six more packages are left out of the race detector's stage | Sound as far as they keep to one goroutine, which nothing checks |
| The hang limit is ten times as long under the race detector. Simulated listeners hold no real port | Sound. Neither is an assertion |

### Outdated, and replaced by one as strict

| Tests | Replacement |
|---|---|
| `CommitThatAssumesAgreesWithNoOtherRead` | `CommitThatAssumesAgreesOnlyWithRowsOfItsProof` has its refusal and the new bound. The control with a commit that assumes nothing is gone from it. The other tests of assumed adds keep all their cases |
| `RunbookPlannedSwitch` | `StandbysPageWorksWhenPasted` has its refusals, fingerprint and event. It does not look for `checked` in the output, and returns by a takeover. `RejoinKeepsTheIndexesThatWereWhole` switches back |
| `ArchitectureHasEveryRuleAndFileThatIsCited`, and the checks of links, names and commands | Stricter: all rules' letters, and more pages |
| `IdleRangesSendNothing`, `UnvouchedReplicaAcknowledgesNothing`, and six that get permits before a cut | They allow only notes of permits, the first only during its read. The other assertions are the same |
| `QuickStoreElectsBesideAStarvedOneWithoutAStorm` | It lost the mark of a known issue, with the same limits |
| Planted bugs of X8, R7 and R20, whose text moved | The same edits |

### Three later changes, read by a fourth

This reader wrote none of them. It ran the first and the last five times each, and no planted bug.

| Test | Verdict |
|---|---|
| `NodeThatHandsItsLeaseOffKeepsItsRequests`, now with `ForAWhile` | Outdated by [bug 2730](../decisions/cut-and-return.md), and replaced by one as strict. It required that a node keep a commit for a second, which was the bug. It now requires exactly 149 ms of one that answers, and 150 to 400 ms of a silent one. Each scene still requires that the add applies once. The limit that grows with slow answers is not played |
| The two tests of [bug 2962](2962-index-opened-over-recovered-rows.md) have node 1 own the fill | Sound. No assertion changed, and a new one checks the owner. The second test sends an OPEN by hand, which a job that is lost before its checkpoint never sends. The first is narrower: it no longer meets a lost owner by chance |
| `ABriefReadLeavesACrowdedDiskAlone` also sets a long recent wait | Sound. A disk is now crowded by both the number and the length of its waits, and the assertions are the same. `ManyQuickWaitsAreNoCrowd` has the other side, and a disk that hangs |

### A node whose reads hang, read by another and not run

`NodeWhoseReadsHangIsReported` was outdated by hedged reads: it required that `status` name the disk as soon as the get returned, but a follower now answers long before the 4 s that make [a hung read](269-reads-that-hang.md) a fault.
The replacement is as strict with `hedged_reads` off, where it keeps every assertion and limit.
With the default, on, `NodeWhoseReadsHangIsReportedThoughHedgesHideIt` still requires that the get reach the disk and succeed and that the fault be named in the end, but not that `status` show anything at once.

## With five voters unasked, and planted bugs that share builds

Another model, which wrote none of these changes, read every changed line of the existing tests, their rigs and `.ci` since 901ef8be.
It ran only the tests that it mended, and three planted bugs. The other verdicts are from reading.

### Weaker without need, and mended

| Test | What had happened | Now |
|---|---|---|
| `AbortOutlastsAllDisksBeingPutBack`, and the two beside a spare | They had one or three voters, so no abort was undone by disks under the new default | Each also has five. Those pass, and the scene of five alone catches the planted bug of a spare |
| `AbortIsLeftForTheLastReleaseUntilTheUpgradeIsFinished` | Abort markers had come back for [bug 2304](2304-abort-lost-on-the-way-back.md), but the tests that went with them had not | It has slow storage and a URL's first backup again. **The latter failed: [bug 3181](3181-abort-during-a-first-backup.md).** `StorageThatHangsFailsNoAbortDuringAnUpgrade` has storage that hangs |

### Weaker, by a decision

| What | Verdict |
|---|---|
| About 70 tests set `Limits.ThreeVoters` | They keep their scenes and assertions, but no longer have the default of five nodes without zones. That is met by the seeds with five such nodes, the fault suite, the slips, `RecoveryAmidSplitsMergesAndMoves` and the two recoveries under load. **Thin:** the scenes that cut off a part of the cluster before `recover`, or place replicas by hand before a loss, nearly all have three voters. Old disks among five are also in the stores' `five_test.go` and the seeds from 5,000,001 |
| Scenes of five or more nodes that did not set it | Their text is the same, but the tables now outlast two nodes. So `CutOffPairGivesNoTimeFromWrongClocks` cannot have a pair with most of the tables. `NowCoversCommitsOfAPairThatWasAloneWithWrongClocks` still has one, and `CrashBesideADeadZoneNeedsNoOperator` keeps three voters under a seal |
| `OnlyIndependentCallersAreHeldForACrowd` sends 50,000 independent calls, not 5,000, and gives callers that wait 300 ms, not 150 rounds | **Weaker at the start.** The bounds are the same, but a trial without holds no longer weighs, and the rule may take longer to settle. A case and an assertion were added |
| `TransactionLeavesAFrozenNodeSoon` has a node timeout of 5 s, not 2 | Sound for its bug: waiting that out still fails. It lost the mark of a known issue, and has all languages. It allows nine tenths of the timeout, so it does not show the fifth that clients wait |
| `HastyTrial…` | Its code is gone. `holds_test.go` has the same shares for the rule that replaced it, but 2% of the time in holds for callers that wait, where it had 0.5% |
| Seven more tests are left out of `-short` | Sound. CI runs without it |

### As strict

| Tests | Why |
|---|---|
| Planted bugs that [share builds](../decisions/ci.md#planted-bugs-share-their-builds) | Each has the same edited function, and a catch is judged as before. The choice reaches the processes that tests start. A switch that did not work would show as a miss. Only one bug's test is checked to pass in such a build with its bug off |
| `CommitThatNeverHadCreditAppliedNothing` | Gets no longer use the credit of writes, so commits use it up. The assertions are the same |
| `lateReads` of the thin clients | Its node timeout is five times as long, since clients now leave after a fifth. Only a hedge still answers in time |
| `OnlyABusyNodeWithManyRoutersAsksForGaps`, `ABatchsMissesStartTogether…`, `WhichCallersLeaveGaps`, `HoldEndsOnceABatchIsAsLargeAsTheLast` | The new rules, as exactly as the old |
| Admission's model | It now tells the regulator how idle its node is, by the calls that it has served. No load or limit changed |
| `ScanWhosePageIsCutJustBeforeARestore…` | A node's pages now grow while it is idle, so the scene waits for their full size. A second test has a cut that needs no such wait. Both planted bugs were run, and both tests catch the node's |
| `EntriesThatALostNodeKeptAreDerivedAgain`, which is new | Its scratch files open in 100 ms, not 20, since a phase had passed between two reports of progress and the crash never came. The crashes and assertions are the same |
| Three that lost the mark of a known issue: slow commits beside gets, loops that stand still, Arrow's lists | The same limits, and two have more assertions |

The limit on a terabyte's indexes, the release archive's test, a rejoin under power cuts and CI's slips became stricter.
One new test has the mark of a known issue: `CountsOfHighPriorityOutrunThoseOfLow`.

### The 38 tests of `7f87533c` whose names are gone

Each was traced to the commit that removed it. Most replacements were matched by that commit and their names. Those in `otherrun_test.go` and `lostabort_test.go` were read whole.

| Gone | What covers it now |
|---|---|
| `AbortDuringAURLsFirstBackup…`, `AbortIsWithTheBackupOnce…`, `AbortIsRecorded…ThoughItsStorageHangs` | This release needs no marker: `AbortOutlastsAllDisksBeingPutBack`. The markers for the last release had lost these cases, which are mended above |
| `AbortReachesABackupThatRefusedItAtFirst`, `AbortSucceedsOnlyOnceTheBackupHasIt`, `NodeOfAnEarlierReleaseConfirmsNoAbort` | **Nothing, and their code is gone.** A marker is neither confirmed nor tried again. That matters only to the old program on old disks, as [2304](2304-abort-lost-on-the-way-back.md) says |
| `AbortOutlastsTheLinksThatListIt`, `ReleaseOfAURLForgetsNoAbort`, `ReleaseOfAnUnreadableURLForgetsNoAbort` | `AbortOutlastsAllDisksBeingPutBack`, with no backup and with one that is released unread. The last of the three was a known issue |
| `HeldImportAwaitsTheBackup…`, `ImportThatWaitsForABackup…`, `RevivedDecisionWaitsForABackup…` | Nothing waits for a backup: `HeldImportAndPurgeFailByThemselvesInAnotherRun`, `RevivedDecisionFailsThoughNoBackupCanBeRead` |
| `HeldImportSurvivesARestartOfEveryNode` | That promise was [given up](../decisions/imports-in-one-run.md). `HeldImportSurvivesARestartOfEveryNodeInTurn` has the rest |
| `RulingsAreThoseOfTheLastRelease…`, `SlowClockNeverMakesAStartSeemEarlier` | `Rulings`, `SlowAnswerMovesAVotersStartNeitherWay` |
| `OldPrimaryTakesNoWritesAfterAPromotion`, `ChainOfSomeKeys…`, `RepeatOfAnothersCommit…` | Known issues that were fixed: `PrimaryThatWasPausedTakesNoWriteAfterATakeover`, `ChainThatMayCrossAPromotionIsReadOnlyOnItsReadersWord`, `CertificateSaysWhoseIDsALimitedCallerHas` |
| `FirstPrefixes…`, `LostPrefixes…`, `LargeRevertWaitsForTheUpgrade`, `WhichCertificatesTheLastReleaseRefuses`, `OrderWithANewField…` | No node works beside protocol 5 now. The gate of protocol 7 has `OrderOfTheNewVersionIsRefusedUntilTheUpgradeIsFinished` |
| `IdleOwnIDsOfProtocol4…`, and two of `RecoveryRisksNoRepeat…` | `IdleOwnIDsOfAnOlderStoreCostAWholeRecoveryNothing`, `RecoveryOfAnOlderStoreRisksNoRepeat`, `RecoveryRisksNoRepeatForADayAfterTheUpgradeToProtocol5` |
| `ClockThatWasAheadAtTheStart…`, `LongOutageOutlastsALoopOfCrashes`, `ScanOutlastsAPowerCut…` | Uptimes are gone: `BareTimeFromAfterACopyOfAllDisksIsRefused`, `ScanOutlastsARestartOfEachNodeButNoStopOfAll` |
| `PipeWhoseProducer…`, `RecipeForPipes…`, `UnheldPipe…` | `PipeIsImportedOnlyIfItsEndIsProvenOrTrusted`, `CommandIsImportedOnlyIfItSucceeds`, `ProducerThatDiesBetweenLinesCommitsNothing` |
| `ImportsPointDownTheArchitecturesTable` | `ImportsPointDownTheGuidesTable` |
| `ANodeOfATerabyte…`, `ArchitectureHasEveryRule…`, `IndexFollowsRacingMoves`, `PacerHoldsOnlyAfterACrowd`, `RunbookPlannedSwitch` | The earlier sections have these |

### Four late changes, read by another and not run

| Test | Verdict |
|---|---|
| `StatusNamesARecoveredRangeThatAwaitsItsIndex` | As strict: every assertion is the same. The entries now lose their majority before the recovery begins, so no node can end the wait. A holder that alone is cut off from them is no longer staged |
| TypeScript's `a node that uses up a call's time is left…` | As strict: the same calls, time and assertions. Its node timeout is 25 s, so that a fifth is the 5 s that it had, and the first call still runs out. A new test shows the earlier leaving |
| `otherrun_test.go` since `85070b91` | Every scene and assertion is kept, and three tests also run among five voters. The two with a spare no longer force three voters. They wait for the number, and still assert that the spare has no replica |
| `wayback_test.go` since `85070b91` | The old scene is the case "after a backup", with the same assertions. Two cases and a test of storage that hangs are new |
