package main

const (
	storeTests     = "./internal/ranges/store"
	consensusTests = "./internal/ranges/consensus"
)

// successorWritesBeneathRead is one of the failures that bite at scale.
var successorWritesBeneathRead = bug{
	"L7", "a handoff leaves out the high-water mark",
	[]edit{{"internal/ranges/holder/reshape.go", "Timestamp: h.highWater.Summary(), ReleaseTo: to", "ReleaseTo: to"}},
	storeTests, "TestNoWriteBeneathPredecessorsRead/^handoff$",
}

var leaseBugs = []bug{
	{
		"R7", "a successor does not compare its log with the last leader's",
		[]edit{{"internal/ranges/consensus/handoff.go", "s.last != (raftlog.Position{Index: order.Index, Term: order.LogTerm})", "s.last == (raftlog.Position{})"}},
		consensusTests, "TestASuccessorWithAShorterLog",
	},
	{
		"R7", "a steady voter does not compare the candidate's log with its own",
		[]edit{{"internal/ranges/consensus/elect.go", "s.state.Term || s.outruns(request) {", "s.state.Term {"}},
		consensusTests, "TestASteadyVoterRefusesAShorterLog",
	},
	{
		"R7", "a steady candidate counts a handoff's vote without its order",
		[]edit{{"internal/ranges/consensus/handoff.go", " && s.pairing.term != s.state.Term", ""}},
		consensusTests, "TestASteadyCandidateDoesNotCountAHandoffsVote",
	},
	{
		"R7", "a steady voter votes twice in a term",
		[]edit{{"internal/ranges/consensus/elect.go", "request.Term <= s.state.Term", "request.Term < s.state.Term"}},
		consensusTests, "TestASteadyVoterVotesOnceInATerm",
	},
	{
		"R7", "a steady candidate asks for a vote before its own is durable",
		[]edit{{"internal/ranges/consensus/elect.go", "s.reply = s.request(raftpb.MsgVote)", "s.mail = append(s.mail, s.request(raftpb.MsgVote))"}},
		consensusTests, "TestASteadyCandidateAndItsVoter",
	},
	{
		"R7", "a successor leads before its own vote is durable",
		[]edit{{"internal/ranges/consensus/handoff.go", "if s.votedForSelf && s.votedFor {", "if s.votedFor {"}},
		consensusTests, "TestASuccessorLeadsOnly",
	},
	{
		"R8", "a new Raft node is heard before the log is durable",
		[]edit{{"internal/ranges/consensus/poll.go", "case g.unsyncedSteady > 0:", "case false:"}},
		consensusTests, "TestANewNodeDoesNotCount",
	},
	successorWritesBeneathRead,
	{
		"R4", "a learner stores an only voter's position at its next tick",
		[]edit{{"internal/ranges/replica/messages.go", "r.rememberOnlyVoter(store)", ""}},
		storeTests, "TestCopyOfAnOnlyVoterLosesNoWriteThatASecondVoterTook/after_2ms",
	},
	{
		"R6", "a vote in doubt counts as any other",
		[]edit{{"internal/ranges/lease/doubt.go", "len(by[Silent]) == 0 ||", "true ||"}},
		storeTests, "TestOldDiskBesideAnAbsenteeMakesNoMajority/cut_off$",
	},
	{
		"R6", "a leader vouches for its voters before it serves",
		[]edit{{"internal/ranges/replica/vouch.go", "= epoch, true", "= epoch, false"}},
		storeTests, "TestReplicasStayInDoubtUntilTheirLeaderServes",
	},
	{
		"R6", "a clean stop speaks for every later start",
		[]edit{{"internal/ranges/liveness/note.go", "promises.Stopped == identity.Incarnation", "true"}},
		"./internal/ranges/liveness", "TestWhoVouchesForARestart",
	},
	{
		"R6", "one of a range's peers stands in for the voucher",
		[]edit{{"internal/ranges/liveness/stopped.go", "slices.ContainsFunc(peers, t.YetToCheck)", "slices.ContainsFunc(peers[:1], t.YetToCheck)"}},
		"./internal/ranges/liveness", "TestReplicaAwaitsTheVoucherUntilAllItsPeersHaveChecked",
	},
	{
		"R6", "the voucher alone resumes a replica",
		[]edit{{"internal/ranges/liveness/stopped.go", "len(stopped.Peers) == 0 ||", "true ||"}},
		storeTests, "TestVoucherAloneResumesNoReplica",
	},
	{
		"R6", "a store goes on without its voucher",
		[]edit{{"internal/ranges/liveness/stopped.go", "return t.Voucher() != 0 &&", "return false &&"}},
		"./internal/ranges/liveness", "TestReplicaAwaitsTheVoucherUntilAllItsPeersHaveChecked",
	},
	{
		"R6", "a replica that nobody vouches for acknowledges entries",
		[]edit{{"internal/ranges/replica/follow.go", "		return r.follows(m.Term)\n", "		return true\n"}},
		storeTests, "TestUnvouchedReplicaAcknowledgesNothing",
	},
	{
		"L5", "reads are not recorded",
		[]edit{{"internal/ranges/holder/track.go", "	h.highWater.Record(r.at)\n", ""}},
		storeTests, "TestNoWriteBeneathPredecessorsRead",
	},
	{
		"L6", "a snapshot leaves out the floor",
		[]edit{{"internal/ranges/store/snapshot.go", "		index = m.Progress.Index\n", "		index, m.Progress.Floor = m.Progress.Index, 0\n"}},
		storeTests, "TestSnapshotCarriesFloor",
	},
	{
		"L8", "a split or replica change does not raise the floor",
		[]edit{{"internal/ranges/holder/core.go", "max(c.Timestamp, h.highWater.Summary())", "max(c.Timestamp, h.written)"}},
		storeTests, "TestNoWriteBeneathPredecessorsRead/split",
	},
	{
		"L8", "a merge leaves out the right range's high-water mark",
		[]edit{{"internal/ranges/holder/reshape.go", "Summary: frozen.Timestamp", "Summary: 0"}},
		storeTests, "TestNoWriteBeneathPredecessorsRead/merge",
	},
	{
		"L8", "a freeze does not bind the range",
		[]edit{{"internal/ranges/holder/gate.go", "case g.frozen && req.MergeStep == nil:", "case false:"}},
		storeTests, "TestFreezeBindsLaterHoldersUntilTheMergeIsGivenUp",
	},
	{
		"L9", "a failover ignores the reported ceilings",
		[]edit{{"internal/ranges/replica/lead.go", "Timestamp: floor, Acquire", "Timestamp: min(floor, 1), Acquire"}},
		storeTests, "TestNoWriteBeneathPredecessorsRead/^failover$",
	},
	{
		"L9", "a ceiling is reported before the new term is durable",
		[]edit{{"internal/ranges/replica/follow.go", "r.reports = append(r.reports, answer)", "r.tell(leader, answer)"}},
		storeTests, "TestCeilingIsReportedOnlyOnceTheTermIsDurable",
	},
	{
		"L3", "a claim that came early outlives its support epoch",
		[]edit{{"internal/ranges/store/early.go", "early.epoch != 0 && early.epoch == live.Peer(early.from).Supported()", "true"}},
		storeTests, "TestClaimFromAnEndedEpochIsNotBacked",
	},
	{
		"L10", "a holder that steps down says that it never served",
		[]edit{{"internal/ranges/replica/lead.go", "if !lead.served {", "if true {"}, {"internal/ranges/replica/lead.go", "	r.backing.Released(lead.ID)\n", "	r.backing.Released(lead.ID)\n	if r.holder != nil {\n		r.holder.Stop()\n	}\n"}},
		storeTests, "TestNoWriteBeneathPredecessorsRead/step",
	},
	{
		"T1", "a snapshot from a clock far ahead is the caller's fault",
		[]edit{{"internal/client/kv/snapshot.go", "if !api.HasCode(err, api.Code_NOT_COVERED) {", "if true {"}},
		"./internal/client/kv", "TestSnapshotFromAClockFarAhead",
	},
	{
		"L2", "a poll that names an old order ends a later lease",
		[]edit{{"internal/ranges/replica/heir.go", "id.Term <= poll.PriorTerm {\n\t\tr.backing.Superseded(poll.PriorTerm + 1)", "id.Term < poll.Term {\n\t\tr.backing.Superseded(poll.Term)"}},
		storeTests, "TestPollThatNamesAnOrderEndsNoLaterLease",
	},
	{
		"L2", "a holder goes on serving after its support has lapsed",
		[]edit{{"internal/ranges/lease/quorum.go", "return now < c.Until && ts <= c.Ceiling", "return ts <= c.Ceiling"}},
		storeTests, "TestCutOffHolderServesNoStaleRead",
	},
	{
		"L2", "a follower votes while it backs the leader",
		[]edit{{"internal/ranges/replica/follow.go", "r.backing.Bound(); bound {\n\t\tvoteWithheld.Hit()", "r.backing.Bound(); bound && false {\n\t\tvoteWithheld.Hit()"}},
		storeTests, "TestBackerWithholdsItsVote",
	},
	{
		"L7", "a handoff does not check its target",
		[]edit{{"internal/ranges/holder/shape_lease.go", "if !s.ready(to) {", "if false {"}},
		storeTests, "TestNoHandoffToLaggingReplica",
	},
	{
		"L7", "a handoff does not ask what its target has applied",
		[]edit{{"internal/ranges/holder/shape_lease.go", "if slices.Contains(s.followers.Unproven, to) {", "if false {"}},
		storeTests, "TestLeaseMoveToAStoreWithABacklogDelaysNoRead",
	},
	{
		"L7", "a slow entry counts as applied once it is begun",
		[]edit{{"internal/ranges/replica/backlog.go", "if r.busy {", "if false {"}},
		storeTests, "TestLeaseMoveToAStoreWithABacklogDelaysNoRead",
	},
	{
		"L10", "a replica with a backlog campaigns in its usual place",
		[]edit{{"internal/ranges/replica/follow.go", "if r.Shared() && standing == lease.LastResort {", "if false {"}},
		storeTests, "TestStoreWithABacklogLeavesAnElectionToTheOther",
	},
	{
		"R12", "an odd replica is handed a lease",
		[]edit{{"internal/ranges/lease/standing.go", "case c.Odd:", "case false:"}},
		storeTests, "TestOddReplicaHasNoLeaseUntilItIsReplaced",
	},
	{
		"R12", "a holder absorbs a range in which its store is odd",
		[]edit{{"internal/ranges/holder/shape_merge.go", "if s.oddIn(right.Range) {", "if false {"}},
		storeTests, "TestMergeIsGivenUpIfItsHolderTurnsOutOdd",
	},
	{
		"R12", "an odd replica serves when it is elected",
		[]edit{{"internal/ranges/holder/gate.go", "case g.odd != nil &&", "case false &&"}},
		storeTests, "TestOddReplicaThatMustWinAnElectionDoesNotServe",
	},
	{
		"L10", "a store that hears nothing goes on asking for support",
		[]edit{{"internal/ranges/liveness/support.go", "	r.Probe = p.probed\n", ""}},
		"./internal/ranges/liveness", "TestDeafStoreLetsItsSupportLapse",
	},
	{
		"L10", "a leader whose handoff failed sends no release",
		[]edit{{"internal/ranges/replica/follow.go", "		r.release()\n", ""}},
		storeTests, "TestFailedHandoffEndsTheTerm/release_only",
	},
	{
		"L10", "a follower stays bound to a leader that asks for votes",
		[]edit{{"internal/ranges/replica/follow.go", "r.backing.Released(lease.ID{Holder: sender.Holder, Term: m.Term - 1})", "_ = sender"}},
		storeTests, "TestFailedHandoffEndsTheTerm/campaign_only",
	},
	{
		"T1", "a client's timestamp may run ahead of the clock",
		[]edit{{"internal/ranges/holder/gate.go", "if ts > g.highWater.Present(now) {", "if false {"}},
		storeTests, "TestUncoveredTimesAreRefused",
	},
	{
		"R1", "the log is cut ahead of the engine's flush",
		[]edit{{"internal/ranges/store/maintain.go", "err := s.cfg.Engine.Flush()", "var err error"}},
		storeTests, "TestAcknowledgedWritesSurviveACrashOfAllStores",
	},
}
