package main

var bulkBugs = []bug{
	{
		"R9", "large entries are sent unasked",
		[]edit{{"internal/cluster/transport/entries.go", "m.Weight() < largeBytes", "m.Weight() > 0"}},
		"./internal/cluster/transport", "TestEntriesCrossOnlyWhenTheyAreWantedAndThereIsRoom",
	},
	{
		"R9", "a fetch is answered with whatever the log now has at that index",
		[]edit{{"internal/ranges/store/withheld.go", " || logged[len(logged)-1].GetTerm() != m.Withheld.LastTerm", ""}},
		storeTests, "TestWithheldEntriesAreTheOnesNamedAndAreWantedOnce",
	},
	{
		"I8", "a table is counted whole though a part of it is gone",
		[]edit{{"internal/storage/lsm/alone.go", "!first.Covers(keys)", "keys.Empty()"}},
		"./internal/storage/mvcc", "TestATableIsCountedUnreadOnlyIfItIsWholeAndAlone",
	},
}
