package main

const clientTests, simTests = "./internal/client/kv", "./test/sim"

var summaryLacksEarlyVotes = []edit{{"internal/ranges/holder/events.go", "return c.summary()", "return c.highWater.Summary()"}}

var hotBugs = []bug{
	{
		"X2", "an attempt's record is removed although a part did not answer",
		[]edit{{"internal/cluster/coordinate/attempt.go", "bool { return x.err != nil })", "bool { return false })"}},
		"./internal/cluster/coordinate", "TestPartsFollowTheAnchorsDecision",
	},
	{
		"X1", "a store takes an answer to its earlier incarnation for a vote",
		[]edit{{"internal/ranges/store/courier.go", "rand.Uint64()>>25", "rand.Uint64()>>64"}},
		storeTests, "TestAnswerToAnEarlierIncarnationIsIgnored",
	},
	{
		"X2", "a prepare whose answer was lost is taken for one that never came",
		[]edit{{"internal/client/route/try.go", "resp == nil {\n\t\treturn nil, true", "resp == nil {\n\t\treturn nil, false"}},
		"./internal/cluster/coordinate", "TestSmallTransaction",
	},
	{
		"X4", "a caller's own ID is told of a conflict that is only expected",
		[]edit{{"internal/ranges/holder/queue.go", "	if id.Born == 0 {", "	if false {"}},
		storeTests, "TestOwnIDConflictsOnlyWithWhatHasCommitted",
	},
	{
		"X15", "a commit conflicts with a part that is yet to be decided",
		[]edit{{"internal/ranges/holder/evaluate.go", "in.Written():", "in.Part != nil:"}},
		"./internal/ranges/holder", "TestCommitConflictsWithAPartAsSoonAsThatIsWritten",
	},
	{
		"X4", "a caller's own ID conflicts with a write that is then lost",
		[]edit{{"internal/ranges/holder/evaluate.go", "in != nil && in.Durable &&", "in != nil &&"}},
		"./internal/ranges/holder", "TestCommitConflictsWithAWriteThatItWaitedFor",
	},
	{
		"X8", "a commit does not check its early read",
		[]edit{{"internal/ranges/txn/plan.go", "return nil, Conflict(c.Key)", "continue"}},
		storeTests, "TestChainFailsBehindALost",
	},
	{
		"X8", "the client leaves its early read out of the commit",
		[]edit{{"internal/client/kv/tx.go", "txn.Conditions = []*wire.Condition{tx.early}", "_ = txn"}},
		clientTests, "TestRunThatSawAFailedWriteIsThrownAway",
	},
	{
		"X8", "an error or panic leaves Update before the early read has committed",
		[]edit{{"internal/client/kv/retry.go", "_ = tx.confirm()", "_ = tx"}},
		clientTests, "TestRunThatSawAFailedWriteIsThrownAway",
	},
	{
		"X8", "a scan does not wait for the early read before it",
		[]edit{{"internal/client/kv/txscan.go", "tx.confirm()", "tx.err"}},
		clientTests, "TestRunSeesOneStateAfterAnEarlyRead",
	},
	{
		"X8", "a read is early although it is not the run's first",
		[]edit{{"internal/client/kv/early.go", "|| !first ||", "|| !first && false ||"}},
		clientTests, "TestNoOtherReadSeesAPendingWrite",
	},
	{
		"X8", "every locking read is early",
		[]edit{{"internal/ranges/holder/locks.go", "get.Early && get.Timestamp == 0", "get.Timestamp == 0"}},
		clientTests, "TestNoOtherReadSeesAPendingWrite",
	},
	{
		"X8", "a commit is decided against the writes that are only queued",
		[]edit{{"internal/ranges/holder/commit.go", "if e.trial != nil && (", "if e.trial != nil && e.trial.Crosses && ("}},
		storeTests, "TestChainFailsBehindALostWrite",
	},
	{
		"X8", "a lock is handed to a transaction that began after the key was read",
		[]edit{{"internal/client/kv/batch.go", "next.came.Before(b.readAfter) &&", ""}},
		clientTests, "TestWhoGetsALockHandedOver",
	},
	{
		"X8", "a replay sees a queued commit that writes another of its keys",
		[]edit{{"internal/ranges/txn/chain.go", " || mayWrite(o.Everywhere, beside)", ""}},
		"./internal/ranges/txn", "TestWhichChainsAgree",
	},
	{
		"X8", "a replay sees a queued commit beside what has doomed that",
		[]edit{{"internal/ranges/txn/chain.go", " || beside.Newest > until", ""}},
		"./internal/ranges/txn", "TestWhichChainsAgree",
	},
	{
		"X8", "a replay trusts the locks that it took first",
		[]edit{{"internal/client/kv/company.go", "s.take(resp)", "if s.first {\ncontinue\n}\ns.take(resp)"}},
		simTests, "TestEveryRunOfAReplayedFunctionSeesOneState",
	},
	{
		"X8", "a replay follows one of its batch that has written its other key",
		[]edit{{"internal/client/kv/early.go", "tx.company.exclude(&tx.writes)", ""}},
		simTests, "TestEveryRunOfAReplayedFunctionSeesOneState",
	},
	{
		"X8", "an add is assumed after one that nearly filled its counter in another range",
		[]edit{{"internal/cluster/coordinate/attempt.go", "return !p.resp.Roomy &&", "return false &&"}},
		clientTests, "TestNoRunSeesACountPastAFullCounter",
	},
	{
		"X8", "an add is assumed after one that nearly filled its counter in the anchor's range",
		[]edit{{"internal/ranges/txn/assume.go", "slices.DeleteFunc(p.Shareable(), p.nearOverflow)", "p.Shareable()"}},
		"./internal/ranges/txn", "TestWhichSumsLeaveRoom",
	},
	{
		"X8", "an add to one counter is assumed from an add to another",
		[]edit{{"api/wire/counter.go", "return bytes.Equal(key, w.Key)", "return bytes.Equal(key, key)"}},
		clientTests, "TestNoRunAssumesAnotherCounter",
	},
	{
		"X8", "a holder assumes the add of a transaction that has read other keys",
		[]edit{{"internal/ranges/txn/assume.go", "len(t.Reads) > 0 && !agreed", "len(t.Reads) > 0 && !agreed && false"}},
		"./internal/ranges/txn", "TestWhichAddsAreAssumed",
	},
	{
		"X8", "a client assumes the add of a transaction that has read other keys",
		[]edit{{"internal/client/kv/early.go", "tx.early == nil || !readsAgree", "tx.early == nil || !readsAgree && false"}},
		clientTests, "TestWhatIsHandedOverAfterAnAdd",
	},
	{
		"X8", "a client hands an assumed write to a replay that has read other keys",
		[]edit{{"internal/client/kv/early.go", "c != nil && !c.roomy &&", "false &&"}},
		clientTests, "TestWhatIsHandedOverAfterAnAdd",
	},
	{
		"X8", "a holder shows an assumed write beside other keys",
		[]edit{{"internal/ranges/txn/chain.go", "c.Assumes && o.roomAt == 0 || !o.unconditional", "!o.unconditional"}},
		"./internal/ranges/txn", "TestCommitThatAssumesAgreesOnlyWithRowsOfItsProof",
	},
	{
		"X8", "a holder shows an assumed write beside rows that are newer than its proof",
		[]edit{{"internal/ranges/txn/chain.go", "cmp.Or(o.roomAt, hlc.Max)", "cmp.Or(0, hlc.Max)"}},
		"./internal/ranges/txn", "TestCommitThatAssumesAgreesOnlyWithRowsOfItsProof",
	},
	{
		"X8", "a replay assumes an add beside rows that are newer than its proof",
		[]edit{{"internal/ranges/holder/locks.go", "min(c.agreesUntil, proof.At)", "hlc.Max"}},
		clientTests, "TestNoRunSeesAnAddToAClosedCounter",
	},
	{
		"X8", "a chain goes on assuming room after its counter has run short",
		[]edit{{"internal/ranges/txn/assume.go", "behind.Proof = Proof{}", "_ = behind"}},
		"./internal/ranges/txn", "TestCommitsBehindOneThatFoundLittleRoomShowNoCounter",
	},
	{
		"W3", "a limited caller is told of the counters of others",
		[]edit{{"internal/node/kvservice/remit.go", "return !st.mayGet(key)", "return false"}},
		"./test/access", "TestLimitedCallerLearnsNoCounterOfOthers",
	},
	{
		"X14", "a replay waits for a lock of any rank",
		[]edit{{"internal/ranges/txn/ranks.go", "o.Holds >= wire.Rank(k.key, k.heat)", "o.Holds == wire.TopRank"}},
		"./test/sim/rules", "TestWaits",
	},
	{
		"X14", "an owner of other locks waits for one that climbs",
		[]edit{{"internal/ranges/txn/ranks.go", "case other.Climbs:", "case false:"}},
		"./test/sim/rules", "TestWaits",
	},
	{
		"X10", "early readers pass a waiter that climbs for ever",
		[]edit{{"internal/ranges/txn/passing.go", " || k.passes >= maxPasses", ""}},
		"./internal/ranges/txn", "TestEarlyReadersPassAWaiterThatClimbs",
	},
	{
		"X10", "one that climbs loses its lock for ever",
		[]edit{{"internal/ranges/txn/passing.go", " && k.passes < maxPasses", ""}},
		"./internal/ranges/txn", "TestLastLockIsTakenFromOneThatHasYetToRead",
	},
	{
		"X10", "a failover drops a long run's locks",
		[]edit{{"internal/ranges/holder/locks.go", "h.noteLocks(h.env.Mono())", ""}},
		simTests, "TestLongUpdateGetsThroughIfItsHolderFailsDuringEachRun",
	},
	{
		"X10", "a failover brings back locks that were given up",
		[]edit{{"internal/ranges/holder/events.go", "c.noteLocks(mono)", ""}},
		simTests, "TestLocksOfAFinishedUpdateDoNotComeBackWithAFailover",
	},
	{
		"X12", "a transaction with bookings waits for a lock",
		[]edit{{"internal/ranges/txn/bookings.go", "yields, _ := s.GivesWay(a, p, false, now)\n\treturn !yields, nil", "yields, turn := s.GivesWay(a, p, true, now)\n\treturn !yields, turn"}},
		"./test/sim/rules", "TestWaits",
	},
	{
		"X10", "a booking ends with its call",
		[]edit{{"internal/ranges/txn/bookings.go", "now + BookingTime", "now"}},
		storeTests, "TestBookingKeepsOnlyYoungerPartsAway",
	},
	{
		"X12", "an attempt waits for an older one's part",
		[]edit{{"internal/ranges/txn/turns.go", "compareAttempts(a, to.Part.Attempt) > 0", "false"}},
		"./test/sim/rules", "TestWaits",
	},
	{
		"X9", "parts on one key are written in the order in which they are resolved",
		[]edit{{"internal/ranges/holder/part.go", "Before(in); earlier != nil", "Before(in); false"}},
		storeTests, "TestPartsOnOneKeyAreWrittenInCommitOrder",
	},
	{
		"X9", "a current read passes below a part that has committed",
		[]edit{{"internal/ranges/holder/track.go", "c.Request.Get != nil && in.Commit == 0", "c.Request.Get != nil"}},
		storeTests, "TestReadDoesNotPassBelowACommittedPart",
	},
	{
		"X9", "parts under different anchors share a key",
		[]edit{{"internal/ranges/txn/intent.go", " && bytes.Equal(p.Anchor, in.Part.Id.GetAnchor())", ""}},
		"./internal/ranges/txn", "TestBlindPartsShareAKey",
	},
	{
		"X13", "a shared counter gets the sum of its part's vote",
		[]edit{{"internal/ranges/holder/counters.go", "in.Sum(found.before)", ""}},
		simTests, "TestRecordOfContendedKeys",
	},
	{
		"X13", "a shared counter's sum leaves out a part that is still being written",
		[]edit{{"internal/ranges/txn/counters.go", "rows[i] = t.Written(add.Key, anyTime)", "rows[i] = t.Written(add.Key, 0)"}},
		clientTests, "TestSharedCountersCountEveryAdd",
	},
	{
		"X13", "parts share a counter that may overflow",
		[]edit{{"internal/ranges/holder/part.go", "err == nil && plan.NearOverflow()", "false"}},
		clientTests, "TestAddsAtOnceStopAtTheOverflow",
	},
	{
		"X13", "parts that may commit at one timestamp share a counter",
		[]edit{{"internal/ranges/txn/counters.go", "if !oneAnchor && slotOf", "if false && slotOf"}},
		"./internal/ranges/txn", "TestWhichPartsShareACounter",
	},
	{
		"X15", "a part counts as written without its writes being seen, in the model",
		[]edit{{"internal/ranges/txn/table.go", "part.Commit != 0 && !part.wide", "false"}},
		"./test/sim/rules", "TestTransactions",
	},
	{
		"X13", "a shared counter's part is written before one that may commit below it",
		[]edit{{"internal/ranges/txn/sharers.go", "case !in.Resolving:", "case false:"}},
		"./internal/ranges/txn", "TestIndexesOfSharedCountersMissNothing",
	},
	{
		"X15", "a get passes a written part without seeing it",
		[]edit{{"internal/ranges/holder/read.go", "written.GetTimestamp() > e.Timestamp {", "false {"}},
		simTests, "TestRecordOfContendedKeys",
	},
	{
		"X15", "a commit that read before a written part passes it",
		[]edit{{"internal/ranges/txn/intent.go", "return p.Txn.ReadTimestamp < in.Commit &&", "return false &&"}},
		storeTests, "TestReadsFromBeforeAWrittenPartConflict",
	},
	{
		"X15", "a refresh from before a written part passes it",
		[]edit{{"internal/ranges/holder/read.go", "c.passes = refresh.From", "c.passes = refresh.To"}},
		storeTests, "TestReadsFromBeforeAWrittenPartConflict",
	},
	{
		"X15", "a commit looks a key up beneath a written part",
		[]edit{{"internal/ranges/txn/table.go", "t.Written(key, anyTime))", "t.Written(key, 0))"}},
		storeTests, "TestCommitsBuildOnAWrittenPart",
	},
	{
		"X15", "a get passes below an aborted part, and so below a written one",
		[]edit{{"internal/ranges/txn/written.go", "max(in.Commit, 1) <= ts", "in.Commit != 0 && in.Commit <= ts"}},
		storeTests, "TestGetDoesNotPassBelowAWrittenPart",
	},
	{
		"X10", "a long run's locks end soon after a late renewal",
		[]edit{{"internal/client/kv/retry.go", "conflictsFor(longest)", "0"}},
		simTests, "TestLongUpdateKeepsItsLocksThoughRenewalsAreLate",
	},
	{
		"X10", "a commit gives up locks that are being renewed",
		[]edit{{"internal/ranges/txn/lasting.go", "return p.Txn.LockOwner != 0 &&", "return false &&"}},
		simTests, "TestUpdateGetsThroughIfItsRangeSplitsDuringEachCommit",
	},
	{
		"X11", "an early vote holds beyond the lease's ceiling",
		[]edit{{"internal/ranges/holder/gate.go", "earlyVoteTime), g.cover.Ceiling)", "earlyVoteTime), hlc.Max)"}},
		"./internal/ranges/holder", "TestEarlyVote",
	},
	{
		"X11", "a holder that steps down leaves its early votes out of its summary",
		summaryLacksEarlyVotes,
		"./internal/ranges/holder", "TestEarlyVote",
	},
	{"X11", "a summary lacks the early votes, as the record shows", summaryLacksEarlyVotes, simTests, "TestRecordOfEarlyVotes"},
	{
		"X11", "the anchor commits above an early vote",
		[]edit{{"internal/ranges/holder/commit.go", "req.MaxTimestamp != 0 && ts", "false && ts"}},
		storeTests, "TestEarlyVote",
	},
	{
		"X11", "a part that writes votes early",
		[]edit{{"internal/ranges/holder/part.go", "len(plan.Writes) == 0 && ", ""}},
		storeTests, "TestEarlyVote",
	},
	{
		"X11", "a part votes early on a write that may be lost",
		[]edit{{"internal/ranges/holder/part.go", " && len(e.unapplied) == 0", ""}},
		storeTests, "TestEarlyVote",
	},
	{
		"X10", "an owner of other locks waits for a younger one",
		[]edit{{"internal/ranges/txn/ranks.go", "return o.Claim.GetSeveral() &&", "return false &&"}},
		"./internal/ranges/txn", "TestLocksNeverWaitInACircle",
	},
	{
		"X10", "a scan's lock holds up no commit",
		[]edit{{"internal/ranges/txn/turns.go", "Against(p.Writes, a.Owner, now); scan != nil ||", "Against(nil, a.Owner, now); scan != nil ||"}},
		storeTests, "TestLockingScanHoldsUp",
	},
	{
		"X10", "a scan's lock holds up no prepare",
		[]edit{{"internal/ranges/txn/turns.go", "Against(p.Writes, a.Owner, now); scan != nil {", "Against(nil, a.Owner, now); scan != nil {"}},
		storeTests, "TestLockingScanHoldsUp",
	},
	{
		"X10", "a run after a conflict takes no locks",
		[]edit{{"internal/client/kv/retry.go", "return c != nil && (", "return false && ("}},
		clientTests, "TestRunAfterAConflictLocksWhatItReads",
	},
	{
		"X10", "a transaction leaves its batch while that waits for the holder",
		[]edit{{"internal/client/kv/batch.go", "!b.until.IsZero() && ", ""}},
		clientTests, "TestBacklogBehindASlowGrantStaysInBatches",
	},
}
