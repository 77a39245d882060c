package main

const (
	indexHolder   = "internal/ranges/holder/indexes.go"
	indexPages    = "internal/client/kv/lookup_page.go"
	indexModel    = "TestEveryLookupEqualsAFilteredScanUnderFaults"
	indexWhole    = "TestLookupHoldsOnlyWhileItsIndexIsWhole"
	indexRecovery = "TestIndexIsRefusedAfterARecoveryUntilItIsFilledAgain"
	indexImport   = "TestImportsEntriesShareItsOutcome"
)

var indexBugs = []bug{
	{
		"N1", "a holder takes a put that lacks its entry",
		[]edit{{indexHolder, "case t != nil && !req.Recovers():", "case t != nil && false:"}},
		"./test/sim", indexModel,
	},
	{
		"N1", "a split leaves its right half without marks",
		[]edit{{"internal/ranges/command/reshape.go", "right.clipIndexes()", "right.Indexes = nil"}},
		"./test/sim", indexModel,
	},
	{
		"N1", "a merge drops its right half's marks",
		[]edit{{"internal/ranges/command/reshape.go", "next.absorbIndexes(right)", ""}},
		"./test/sim", "TestMarksOutliveSplitsAndMerges",
	},
	{
		"N1", "a mark does not wait for an earlier part",
		[]edit{{indexHolder, "in.Part != nil && in.Part.Vote <= arrival", "arrival == 0"}},
		"./test/sim", "TestIndexWaitsForAPartThatCameBeforeIt",
	},
	{
		"N1", "a mark does not wait for an earlier import",
		[]edit{{indexHolder, "return imp.Opened <= x.Marked }", "return false }"}},
		"./test/sim", indexImport,
	},
	{
		"N1", "a range takes an import's rows without their entries",
		[]edit{{indexHolder, "return imp.Opened > x.Marked && s.Overlaps(x.Index.Rows())", "return false"}},
		"./test/sim", "TestRangeRefusesRowsThatAreStagedWithoutEntries",
	},
	{
		"N1", "an import leaves out its last entries",
		[]edit{{"internal/jobs/importer/entries.go", "err = p.entries.Spill()", "_ = p"}},
		"./test/sim", indexImport,
	},
	{
		"N1", "a restore leaves out its last entries",
		[]edit{{"internal/jobs/ingest/writer.go", "w.entries.flush(w))", "nil)"}},
		"./test/sim", "TestRestoreOfAllKeysBringsIndexes",
	},
	{
		"N1", "a client says that its commit has entries",
		[]edit{{"internal/node/kvservice/check_client.go", "ok := len(txn.Indexes) == 0", "ok := true"}},
		"./test/access", "TestClientsReachNoEntry",
	},
	{
		"N2", "a lookup reads a time before its index was whole",
		[]edit{{indexHolder, "case at < x.WholeFrom:", "case at == 0:"}},
		"./test/sim", "TestIndexShowsOnlyInLookupsAndLeavesNothingBehind",
	},
	{
		"N2", "a transaction commits on a lookup in an index that has been dropped",
		[]edit{{indexHolder, "return h.checkLookups(t.Reads, t.ReadTimestamp)", "return nil"}},
		"./test/sim", indexWhole,
	},
	{
		"N2", "an index ends below the commit of an earlier lookup",
		[]edit{{indexHolder, "return entries.Overlaps(read.Span()) })", "return entries.Empty() })"}},
		"./test/sim", "TestIndexEndsAboveAnEarlierLookupsCommit",
	},
	{
		"N2", "a node looks up in an index that has been dropped",
		[]edit{{indexHolder, "x.GetWholeFrom() == 0 || x.Ended != 0", "x.GetWholeFrom() == 0"}},
		"./test/sim", indexWhole,
	},
	{
		"N3", "a lookup gives the row of a stale entry",
		[]edit{{indexPages, "!indexing.Has(p.index, row, entries[i])", "row.Deleted"}},
		"./test/sim", indexModel,
	},
	{
		"N3", "a sweep deletes an entry that has come back",
		[]edit{{"internal/jobs/index/sweep.go", "staleAmong(x, entries, tx.GetMany)", "entries, error(nil)"}},
		"./test/sim", "TestSweepSparesAnEntryThatComesBack",
	},
	{
		"N3", "a lookup of the present misses a deletion",
		[]edit{{indexPages, "if !p.certain && !p.fresh[string(key)] {", "if false {"}},
		"./test/sim", "TestLookupOfThePresentSeesADeletionFromAClockThatIsAhead",
	},
	{
		"N4", "a row enters a transaction's result unnoticed",
		[]edit{{"internal/client/kv/lookup.go", "append(l.tx.snapshot.reads, reads...)", "append(l.tx.snapshot.reads, reads[1:]...)"}},
		"./test/sim", indexModel,
	},
	{
		"N4", "a row leaves a transaction's result unnoticed",
		[]edit{{"internal/client/kv/lookup.go", "append(l.tx.snapshot.reads, reads...)", "append(l.tx.snapshot.reads, reads[0])"}},
		"./test/sim", indexModel,
	},
	{
		"N5", "an index outlives a recovery",
		[]edit{{"internal/jobs/index/table.go", "if t.recovered > record.Index.Created {", "if false {"}, {indexHolder, "case h.state.LostUntil >= x.Index.Created:", "case false:"}},
		"./internal/node/rescue", indexRecovery,
	},
	{
		"N5", "a range that has lost entries serves lookups",
		[]edit{{indexHolder, "case h.state.LostUntil >= x.Index.Created:", "case false:"}},
		"./internal/jobs/restore", "TestIndexThatHasLostEntriesAnswersOnlyOnceItIsFilledAgain",
	},
	{
		"N5", "a row that went back shows while lookups miss it",
		[]edit{{"internal/ranges/holder/lost.go", "state.WentBack(until)", "state.LostUntil = until"}},
		"./internal/jobs/restore", "TestRowThatWentBackShowsOnlyOnceNoLookupMissesIt",
	},
	{
		"N6", "a standby looks up a time that its index has not reached",
		[]edit{{"internal/jobs/index/standby.go", "Through: until, ", "Through: hlc.Max, "}, {"internal/jobs/index/standby.go", "if until >= record.Mirror.GetThrough() {", "if true {"}},
		"./test/sim", "TestStandbyFollowsItsPrimarysIndexesThroughFaultsAndKeepsThem",
	},
	{
		"W2", "a lookup shows a row outside the caller's prefixes",
		[]edit{{indexPages, "p.mayRead(key)", "len(key) > 0"}},
		"./test/access", "TestLookupShowsALimitedCallerOnlyItsOwnRows",
	},
	{
		"W3", "a route shows a bound among entries",
		[]edit{{"internal/network/auth/remit.go", "if keys.IsEntry(bound) {", "if false {"}},
		"./test/access", "TestClientsReachNoEntry",
	},
}
