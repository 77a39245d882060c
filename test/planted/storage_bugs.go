package main

const (
	treeTests    = "./internal/storage/lsm"
	versionTests = "./internal/storage/mvcc"
)

var storageBugs = append([]bug{
	{
		"R12", "a replica that a copy has taken back skips the entries since",
		[]edit{{"internal/ranges/replica/mend.go", "probeCopyBehind.Hit()", "probeCopyBehind.Hit()\nm.Progress.Index = r.machine.Progress.Index"}},
		"./internal/ranges/store", "TestAReplicaThatACopyTakesBackAppliesItsLogAgain",
	},
	{
		"R12", "a copy takes a replica back beyond its log",
		[]edit{{"internal/ranges/replica/mend.go", " || r.env.Log.Group(r.id).Base().Index > m.Progress.Index", ""}},
		"./internal/ranges/store", "TestNoCopyTakesAReplicaBackBeyondItsLog",
	},
	{
		"R12", "a start passes over a bad frame of the log whose entries are still to apply",
		[]edit{{"internal/storage/raftlog/checkpoint.go", " && l.opts.Applied(id) < end.Index", " && l.opts.Applied(id) > end.Index+1<<40"}},
		"./internal/storage/raftlog", "TestBadFramesCostNothingThatIsStillNeeded",
	},
	{
		"R6", "a start from a checkpoint forgets the votes in it",
		[]edit{{"internal/storage/raftlog/checkpoint.go", "flags: flagReset | flagState,", "flags: flagReset,"}},
		"./internal/storage/raftlog", "TestBadFramesCostNothingThatIsStillNeeded",
	},
	{
		"I4", "a compaction drops an undecided import's row",
		[]edit{{"internal/storage/mvcc/sieve.go", " || outcomes.hides(&v)", ""}},
		versionTests, "TestCompactionsDropOnlyWhatNoReadSees",
	},
	{
		"B8", "a compaction drops versions that can still be read",
		[]edit{{"internal/storage/mvcc/sieve.go", " && s.above <= h.Oldest", ""}},
		versionTests, "TestCompactionsDropOnlyWhatNoReadSees",
	},
	{
		"R2", "a compaction drops what lies beneath a version that a newer run has erased",
		[]edit{{"internal/storage/lsm/compact.go", " && (j.sifts || !above.cancels(e.Key(), beneath))", ""}},
		treeTests, "TestAnErasedEntryMakesNoGarbage",
	},
	{
		"R2", "a compaction uncovers an earlier form of an import's row",
		[]edit{{"internal/storage/mvcc/sieve.go", "return s.above, tagged", "return s.above, false"}},
		versionTests, "TestADroppedRowUncoversNoEarlierFormOfItself",
	},
	{
		"R2", "a follower erases a deletion above versions that its holder had dropped",
		[]edit{{"internal/storage/mvcc/collect.go", "downTo = 0", "downTo = step.DownTo"}},
		versionTests, "TestAStepThatWasPlannedOnASievedReplicaRevivesNothingOnAnother",
	},
	{
		"R2", "a compaction brings back a span that was replaced while it ran",
		[]edit{{"internal/storage/lsm/compact.go", "span.NewSet(changes...)", "span.NewSet(changes[:0]...)"}, uncheckedPuts},
		treeTests, "TestCompactionSparesWhatIsReplacedMeanwhile",
	},
	{
		"R2", "an ingest cuts out the rows that a merge has moved up since its plan",
		[]edit{{"internal/storage/lsm/ingest.go", " || !sameAsIn(planned, e.runs[:i+1], s.Span)", ""}, uncheckedPuts},
		treeTests + " -seeds 40", "TestConcurrentHistoriesMatchTheirModels",
	},
	{
		"R2", "a restore's sheets or an index's entries cut out rows that were merged meanwhile",
		[]edit{{"internal/storage/lsm/ingest.go", "!sameAsIn(planned, e.runs[:i+1], s.Span)", "!sameAsIn(planned, e.runs[:i], s.Span)"}, uncheckedPuts},
		versionTests, "TestNoKindOfTableErasesAnImportThatIsMergedMeanwhile",
	},
	{
		"R2", "a separate table cuts out what its run has gained since its plan",
		[]edit{{"internal/storage/lsm/separate.go", "!sameAsIn(planned, e.runs, s.Span) || ", ""}, uncheckedPuts},
		treeTests, "TestASeparateTableKeepsWhatItsRunHasGainedSinceItsPlan",
	},
	{
		"R2", "a table is removed while the manifest on disk lists it",
		[]edit{{"internal/storage/lsm/state.go", "f.dropped > db.saved.Load() || ", ""}},
		treeTests, "TestTablesOutliveTheManifestThatListsThem",
	},
	{
		"R2", "a merge copies a block across another run's keys",
		[]edit{{"internal/storage/lsm/merge.go", "from.AtBlock(it.runnerUp)", "from.AtBlock(nil)"}},
		treeTests, "TestMergeCopiesTheBlocksThatNoNewKeyFallsIn",
	},
	{
		"R2", "a copied block loses its keys' history",
		[]edit{{"internal/storage/lsm/table/writer.go", "ts = e.Timestamp(); keep(e)", "ts = e.Timestamp(); !keep(e)"}},
		treeTests, "TestMergeCopiesTheBlocksThatNoNewKeyFallsIn",
	},
	{
		"I1", "an erasure is dropped above the row that it cancels",
		[]edit{{"internal/storage/lsm/merge.go", "if ts != 0 {\n\t\t\treturn true", "if ts != 0 {\n\t\t\treturn false"}},
		versionTests, "TestTimeFilterDoesNotReviveClearedRows",
	},
	{
		"R3", "a scan passes over a row that was written among deleted ones",
		[]edit{{"internal/storage/mvcc/dead.go", "if affects {", "if affects && false {"}},
		versionTests, "TestScanSeesEveryWriteAmongDeletedRowsThatReturned",
	},
}, separateBugs...)

// uncheckedPuts takes away the engine's last check, so that a test has to notice the loss by itself.
var uncheckedPuts = edit{"internal/storage/lsm/edit.go", "len(unseen) > 0", "len(unseen) < 0"}
