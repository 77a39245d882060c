package main

const oldDiskUnderSeal = "TestOldDiskUnderASealLosesNothing/"

// sealBugs break the rules by which a range goes on after a crash beside an absent node.
var sealBugs = []bug{
	{
		"R14", "a keeper confirms a ticket that it was told to forget",
		[]edit{{"internal/ranges/seal/keeper.go", " && t.kept[ticket.Number])", ")"}},
		storeTests, oldDiskUnderSeal + "lifted$",
	},
	{
		"R14", "the keepers' answer counts for later crashes too",
		[]edit{{"internal/ranges/seal/book.go", "r.endorsed == present {", "r.endorsed != b.Partner(s).Incarnation {"}},
		storeTests, oldDiskUnderSeal + "lifted_after",
	},
	{
		"R14", "a seal outlasts a change of voters",
		[]edit{
			{"internal/ranges/replica/seal.go", "if !slices.Equal(trio(old), trio(d)) {", "if slices.Equal(trio(old), nil) && false {"},
			{"internal/ranges/replica/seal.go", " || !r.fits(s):", ":"},
		},
		storeTests, "TestOldDiskAfterAChangeOfVotersLosesNothing",
	},
	{
		"R14", "a seal counts until a change of voters is known to have committed",
		[]edit{{"internal/ranges/replica/seal.go", " || r.votersMayChange()", ""}},
		storeTests, "TestIncomingVoterLeadsNoWayAroundASeal",
	},
	{
		"R14", "a seal is offered while the voter that left can still be elected",
		[]edit{{"internal/ranges/replica/seal.go", "r.group.LastIndex() <= r.sealing.changed", "r.group.LastIndex() < r.sealing.changed"}},
		storeTests, "TestNoSealIsOfferedWhileTheOutgoingVoterCanBeElected",
	},
	{
		"R14", "a follower relies on a seal before it has the log",
		[]edit{
			{"internal/ranges/replica/seal.go", "acknowledged < o.end ||", "acknowledged > o.end+1<<32 ||"},
			{"internal/ranges/replica/seal.go", " && r.group.LastIndex() >= m.Index", ""},
		},
		storeTests, "TestFollowerReliesOnNoSeal.*/entries",
	},
	{
		"R14", "a follower relies on a seal before it has granted the absent store's ceiling",
		[]edit{{"internal/ranges/replica/seal.go", " && r.hasGranted(leader.Store, m.Ceiling)", ""}},
		storeTests, "TestFollowerReliesOnNoSeal.*/ceilings",
	},
	{
		"R14", "a vote that was given to an earlier run counts for this one",
		[]edit{{"internal/ranges/replica/seal.go", "vote.Seal.LastIndex)) >= 0", "vote.Seal.LastIndex)) >= -1"}},
		storeTests, "TestVoteForALongerLogClearsNobody",
	},
	{
		"R14", "a range inherits a seal that was made after it split off",
		[]edit{{"internal/ranges/replica/seal.go", "case index > s.since:", "case true:"}},
		storeTests, "TestRangeThatSplitOffBeforeASealDoesNotInheritIt",
	},
	{
		"R15", "one keeper is enough to lift a seal",
		[]edit{{"internal/ranges/seal/duty.go", "len(s.Tickets)-len(d.forgotten) < confirmations", "true"}},
		storeTests, oldDiskUnderSeal + "one_keeper",
	},
	{
		"R15", "a restarted party is not told of its duty",
		[]edit{{"internal/ranges/seal/book.go", "		b.bind(note.Relied)\n", ""}},
		storeTests, oldDiskUnderSeal + "lifted_after",
	},
	{
		"R15", "a clean stop forgets its duties",
		[]edit{{"internal/ranges/store/stop.go", "Duties: s.env.Seals.Duties(), ", ""}},
		storeTests, oldDiskUnderSeal + "stopped_and_resumed",
	},
	{
		"R16", "a stopped store returns without leave",
		[]edit{{"internal/ranges/liveness/note.go", "	m.notePromise(m.self, promises.Promise)\n", ""}},
		storeTests, oldDiskUnderSeal + "back_with_no_leave",
	},
	{
		"R16", "only the store that made a promise heeds it",
		[]edit{{"internal/ranges/seal/book.go", " || b.keepsOut(store, d))", ")"}},
		storeTests, "TestHolderKeepsOutAStoreWithAStaleDescriptor",
	},
	{
		"R16", "one round of answers is leave",
		[]edit{{"internal/ranges/seal/promise.go", "b.announceReturn(ctx, slices.Collect(maps.Keys(first)))", "maps.Clone(first)"}},
		storeTests, "TestLeaveTakesTwoRounds",
	},
	{
		"R16", "a farewell that one store passes on counts with every other",
		[]edit{{"internal/ranges/seal/book.go", "Promised: parties}", "Promised: append(parties, s.Farewell.Promised...)}"}},
		storeTests, "TestFarewellFromAThirdStoreDoesNotUndoALeave",
	},
}
