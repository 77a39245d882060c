package main

const (
	oldDiskSearch = "TestNoShortHistoryWithOneOldDiskLosesAWrite/"
	atDepthTwo    = storeTests + " -search-depth 2"
)

// searchBugs each lost a committed write, and random faults showed none of them. The exhaustive searches must. To save time,
// only a branch that has the bug is run.
var searchBugs = []bug{
	{
		"R7", "search: a steady candidate counts a handoff's vote without its order",
		[]edit{{"internal/ranges/consensus/handoff.go", " && s.pairing.term != s.state.Term", ""}},
		consensusTests + " -search-depth 3", "TestNoShortHistoryOfElectionsOverwritesAnEntry/losses/2_campaigns_without_1",
	},
	{
		"R16", "search: a farewell that one store passes on counts with every other",
		[]edit{{"internal/ranges/seal/book.go", "Promised: parties}", "Promised: append(parties, s.Farewell.Promised...)}"}},
		atDepthTwo, oldDiskSearch + "farewell/calls_all_but_4/rolling",
	},
	{
		"R14", "search: a seal counts until a change of voters is known to have committed",
		[]edit{{"internal/ranges/replica/seal.go", " || r.votersMayChange()", ""}},
		atDepthTwo, oldDiskSearch + "keepers/amid_4_replaces_1/roundabout",
	},
	{
		"R4", "search: a learner stores an only voter's position at its next tick",
		[]edit{{"internal/ranges/replica/messages.go", "r.rememberOnlyVoter(store)", ""}},
		atDepthTwo, oldDiskSearch + "only_voter/amid_add",
	},
}
