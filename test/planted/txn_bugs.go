package main

var scanPassesBelowAPart = []edit{{"internal/ranges/holder/track.go", "c.Request.Scan != nil && in.Part == nil", "c.Request.Scan != nil && in.Commit == 0"}}

var txnBugs = []bug{
	{
		"X1", "a commit does not validate its reads",
		[]edit{{"internal/ranges/holder/evaluate.go", "t.ReadTimestamp < e.written {", "t.ReadTimestamp == 0 {"}},
		storeTests, "TestChangedReadsConflict",
	},
	{
		"X1", "a part does not lock what it read",
		[]edit{{"internal/ranges/txn/intent.go", "readsAny(in.Part.Reads, p.Writes) ||", ""}},
		storeTests, "TestPartProtectsItsReads",
	},
	{
		"X2", "an abandoned attempt is dropped without being barred",
		[]edit{{"internal/ranges/holder/commit.go", "err == nil && req.Attempt != nil {", "false {"}},
		storeTests, "TestAbandonedPartFollowsItsAnchor",
	},
	{
		"X4", "a call that was reported as refused can still commit",
		[]edit{{"internal/ranges/holder/commit.go", "e.brief}\n\toutcome, err := stored.ofCall(req.Id, req.Began)", "e.brief}\n\toutcome, err := stored.ofTxn(req.Id)"}},
		storeTests, "TestBarredCallLeavesItsOwnIDUsable",
	},
	{
		"X2", "an inherited part is given its whole time again",
		[]edit{{"internal/ranges/holder/part.go", "in.Due-time.Duration(max(h.env.Clock.Now(), part.Vote)-part.Vote)", "in.Due-time.Duration(0)"}},
		storeTests, "TestInheritedPartIsSettledByItsAge",
	},
	{
		"X3", "a new holder does not load the prepared parts",
		[]edit{{"internal/ranges/holder/holder.go", "return h, h.committer.loadParts(m.State.Range.Span())", "return h, nil"}},
		storeTests, "TestAbandonedPartFollowsItsAnchor",
	},
	{
		"R2", "the applied index is stored without the records that were kept back",
		[]edit{{"internal/ranges/replica/apply.go", "r.records.Save(batch)", ""}},
		storeTests, "TestPartAndItsOutcomeOutlastTheirReplicas",
	},
	{
		"X3", "a merged range does not know of the parts that came with its new keys",
		[]edit{{"internal/ranges/replica/slow.go", "return r.loadRecordsIn(m.State.Range.Span())", "return nil"}},
		storeTests, "TestMergeKeepsRowsOutcomesAndParts",
	},
	{
		"X3", "a split's new range does not know of the parts that came with its keys",
		[]edit{{"internal/ranges/replica/apply.go", "right.records.Inherit(parts)", "right.records.Inherit(parts[:0])"}},
		storeTests, "TestDividedPartKeepsItsLocksAndIsWrittenWhole",
	},
	{
		"X4", "a resent commit is evaluated again",
		[]edit{{"internal/ranges/holder/commit.go", "if earlier != nil {", "if false {"}},
		storeTests, "TestResentCommitAppliesOnce",
	},
	{
		"X4", "a split does not pass on which transactions may have outcomes",
		[]edit{{"internal/ranges/holder/core.go", "c.Right.Born = c.State.Born", "_ = c"}},
		storeTests, "TestResentCommitAppliesOnce",
	},
	{
		"X4", "a delayed prepare is committed a second time",
		[]edit{{"internal/ranges/holder/part.go", "case req.Timestamp >= in.Part.Vote:", "case req.Timestamp != 0:"}},
		storeTests, "TestDelayedPrepareAppliesNothing",
	},
	{
		"X4", "a retry whose outcome has expired is evaluated again",
		[]edit{{"internal/ranges/holder/outcomes.go", "id.Born < o.core.env.Horizon.Load()", "false"}},
		storeTests, "TestRetryTooOldToBeRecognisedIsRefused",
	},
	{
		"X2", "an attempt's outcome is removed before its parts are resolved",
		[]edit{{"internal/ranges/holder/expire.go", "range outcome.Parts {", "range outcome.Parts[:0] {"}},
		storeTests, "TestAttemptsOutcomeOutlastsItsParts",
	},
	{
		"X5", "a condition that failed on an unapplied write is reported at once",
		[]edit{{"internal/ranges/holder/evaluate.go", "if len(e.unapplied) == 0 {", "if true {"}},
		storeTests, "TestFailureFromLostWriteIsNotReported",
	},
	{
		"X5", "a current scan passes below a part, and so misses a commit that it has waited for",
		scanPassesBelowAPart,
		storeTests, "TestScanDoesNotPassBelowAPart",
	},
	{"X5", "a current scan passes below a part, as the record shows", scanPassesBelowAPart, simTests, "TestRecordOfScansBetweenParts"},
	{
		"X5", "a read at a fixed timestamp passes a write in flight",
		[]edit{{"internal/ranges/holder/track.go", "h.pending(c).Writer(r.span.Start, r.span.End, r.at)", "h.pending(c).Writer(r.span.Start, r.span.End, 0)"}},
		storeTests, "TestReadsAndWritesInFlight",
	},
}
