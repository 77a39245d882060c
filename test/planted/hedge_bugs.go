package main

const (
	followersHedge = "internal/ranges/replica/hedge.go"
	holdersHedge   = "internal/ranges/holder/hedge.go"
	tellings       = "internal/ranges/consensus/telling.go"

	passesShownWrite = "TestHolderPassesNoWriteThatAFollowerHasShown"
	undecidedKeys    = "TestFollowerLeavesUndecidedKeysToTheHolder/"
)

var vouchesAtOnce = edit{"internal/ranges/replica/vouch.go", "claim.Premature && (term != claim.Term || last < claim.Index)", "false && term < last"}

// These let a hedged read go back in time, or show a write that is then lost.
var hedgeBugs = []bug{
	{
		"H1", "a follower takes any two voters for a majority",
		[]edit{{followersHedge, "len(r.desc().Replicas)/2+1", "2"}},
		storeTests, "TestFollowerThatLacksAWriteDoesNotAnswer/five",
	},
	{
		"H1", "a hedged read counts what was said before it came",
		[]edit{{followersHedge, "t.GetRound() >= read.round {", "t.GetRound() > 0 {"}},
		storeTests, "TestHedgedReadCountsOnlyWhatIsSaidAfterItCame",
	},
	{
		"H1", "a replica in doubt tells where its log ends",
		[]edit{{followersHedge, " && r.Current() && ", " && "}},
		storeTests, "TestReplicaInDoubtTakesNoPartInAHedgedRead",
	},
	{
		"H1", "search: a replica in doubt tells where its log ends",
		[]edit{{followersHedge, " && r.Current() && ", " && "}},
		storeTests + " -search-depth 0", oldDiskSearch + "well/hedged",
	},
	{
		"H1", "an odd replica answers a hedged read",
		[]edit{{followersHedge, " && !r.Odd()", ""}},
		storeTests, "TestOddReplicaAnswersNoHedgedRead",
	},
	{
		"H2", "a follower goes by its own log",
		[]edit{{followersHedge, "max(target, t.Needed)", "target"}},
		storeTests, "TestFollowerThatLacksAWriteDoesNotAnswer/three",
	},
	{
		"H2", "a follower does not wait for a write at the end of a log",
		[]edit{{tellings, "is(s.tail[i], onlyMovesLease)", "is(s.tail[i], keepsState)"}},
		storeTests, "TestFollowerAnswersWithoutTheHolder",
	},
	{
		"H3", "followers agree on an entry after they have left its term",
		[]edit{{tellings, "s.last.Term == s.state.Term && s.state.Term == term", "s.state.Term == term"}},
		consensusTests, "TestOnlyEntriesOfTheTellersOwnTermAreAgreedOn",
	},
	{
		"H3", "followers agree on an entry that is not durable",
		[]edit{{tellings, "t.Synced = s.synced", "t.Synced = s.last.Index"}},
		consensusTests, "TestRandomHistoriesWithTellingsAreSafe",
	},
	{
		"H4", "a holder passes a write for any length of time",
		[]edit{{holdersHedge, "c.Began >= in.Came+PassTime", "c.Began < 0"}},
		storeTests, passesShownWrite,
	},
	{
		"H4", "seeds: a holder passes a write for any length of time",
		[]edit{{holdersHedge, "c.Began >= in.Came+PassTime", "c.Began < 0"}},
		simTests + " -seeds 4000001-4000002", "TestSeeds",
	},
	{
		"H4", "a transaction's later read passes a write that a follower has shown",
		[]edit{{"internal/ranges/holder/track.go", "if h.hedged && until > r.at {", "if false {"}},
		storeTests, passesShownWrite,
	},
	{
		"H4", "a follower shows a young write",
		[]edit{{followersHedge, "if over && now >= read.due {", "if over {"}},
		storeTests, passesShownWrite,
	},
	{
		"H4", "a follower takes a young write in a busy range for an old one",
		[]edit{{"internal/ranges/replica/young.go", "if now >= h.latest.at+showAfter {", "if true {"}},
		storeTests, "TestFollowerHoldsBackOnlyYoungRows",
	},
	{
		"H4", "a follower answers under a holder that has not heard of hedged reads",
		[]edit{{followersHedge, "case p.LeaseTerm > r.hedges.term && !p.Released:", "case false:"}},
		storeTests, "TestFollowerAnswersOnlyUnderAHolderThatKeepsTheRules",
	},
	{
		"H5", "a follower reads past a part",
		[]edit{{holdersHedge, "\tcase partMayWrite(records, r, seesUpTo(req)):\n", ""}},
		storeTests, undecidedKeys + "part",
	},
	{
		"H5", "a follower reads past a promised import",
		[]edit{{holdersHedge, " || !h.isPlain(r.span)", ""}},
		storeTests, undecidedKeys + "promised",
	},
	{
		"H5", "a follower reads a frozen range",
		[]edit{{"internal/ranges/command/plain.go", `case "range", `, `case "frozen_for", "range", `}},
		storeTests, undecidedKeys + "frozen",
	},
	{
		"H5", "a follower reads above its floor",
		[]edit{{holdersHedge, "named > floor || ", ""}},
		storeTests, "TestFollowerAnswersWithoutTheHolder",
	},
	{
		"H6", "a holder vouches for a replica that may have told of a write and lost it",
		[]edit{vouchesAtOnce},
		storeTests, "TestShownWriteOutlastsAnOldDiskThatItsHolderNeverHeard",
	},
	{
		"H6", "search: a holder vouches for a replica that may have told of a write and lost it",
		[]edit{vouchesAtOnce},
		storeTests + " -search-depth 0", oldDiskSearch + "well/unheard",
	},
	{
		"H6", "a leader commits on the word of tellings",
		[]edit{{tellings, " || s.role != following", ""}},
		consensusTests, "TestOnlyEntriesOfTheTellersOwnTermAreAgreedOn",
	},
	{
		"A4", "a request is sent again though its node has handed the lease off",
		[]edit{{"internal/client/route/overdue.go", "if w.brief && moved[w.to.rangeID()] {", "if false {"}},
		requestTests, "TestNodeThatHandsItsLeaseOffKeepsItsRequestsForAWhile",
	},
	{
		"A4", "hedges go on though they do not help",
		[]edit{{"internal/client/route/hedge.go", "if h.tokens < 1+kept {", "if false {"}},
		simTests, "TestHedgesStopWhenAllNodesAreSlow",
	},
}
