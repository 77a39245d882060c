package main

const chainProperty = "TestSplitsPagesBackupTimesAndCompactionNeverChangeARestore"

var chainBugs = []bug{
	{
		"B13", "a head proves a merged link that nobody has signed",
		[]edit{{"internal/backups/chain/sign.go", "!mergedSignedBy(m, key)", "false"}},
		"./internal/backups/archive", "TestExpectedHeadProvesWhatIsRead",
	},
	{
		"B9", "an expiry hides the times that the storage has locked",
		[]edit{{"internal/backups/archive/expire.go", "locks.Expirable(s.catalog, x.Before)", "s.catalog.Expirable(x.Before)"}},
		"./internal/backups/archive", "TestExpiryKeepsAChainWhileAnyOfItsTimesIsLocked",
	},
	{
		"B12", "a joined link keeps only each key's last version",
		[]edit{{"internal/jobs/backup/join.go", "req.Join = true", "req.Join = false"}},
		"./internal/jobs/restore", "TestScheduleJoinsALongChainAndKeepsEveryMoment",
	},
	{
		"B12", "links that were joined go while a job has pinned them",
		[]edit{{"internal/backups/archive/join.go", "!inUse.holds(c.Number, l.Link)", "!inUse.holds(0, l.Link)"}},
		"./internal/jobs/restore", "TestJoinedLinksStayForTheirReaders",
	},
	{
		"B10", "a range confirms a parent that it has no record of",
		[]edit{{"internal/ranges/command/witness.go", "if w.End == end {", "if w.End <= end {"}},
		"./internal/jobs/restore", "TestBackupStartsAfreshOnceAllDisksArePutBack",
	},
	{
		"B10", "only the cluster's own tables are asked for the parent",
		[]edit{{"internal/jobs/backup/witness.go", "!chain.Overlaps(added, s)", "s.Equal(keys.Systems)"}},
		"./internal/jobs/restore", "TestBackupStartsAfreshOnceTheDisksOfSomeRangesArePutBack",
	},
	{
		"B11", "an expiry takes the only chain that has some keys",
		[]edit{{"internal/backups/chain/expiry.go", "return heirs, false", "return heirs, true"}},
		"./internal/jobs/restore", "TestNarrowChainNeitherPassesForTheWholeBackupNorLetsItExpire",
	},
	{
		"B11", "the cluster forgets the link that it published",
		[]edit{{"internal/backups/chain/expect.go", "len(t.Hash) == 0 ||", "len(t.Hash) >= 0 ||"}},
		"./internal/jobs/restore", "TestLostLastLinksAreNoticed",
	},
	{
		"B8", "a merged link serves a time before its end",
		[]edit{{"internal/backups/chain/merged.go", " && l.End <= asOf", ""}},
		"./internal/jobs/backup", chainProperty,
	},
	{
		"B8", "compaction drops a deletion that hides an older link's row",
		[]edit{{"internal/backups/archive/merge.go", "e.Deleted && bottom", "e.Deleted"}},
		"./internal/jobs/backup", chainProperty,
	},
	{
		"B9", "an expiry reads back only the first of its bases",
		[]edit{{"internal/backups/archive/proof.go", "string(chain.Hash(chain.Encode(l.Manifest)))", "l.Name()"}},
		"./internal/backups/archive", "TestExpiryReadsBackEachBaseThatItWrites",
	},
	{
		"B8", "a running backup holds no history",
		[]edit{{"internal/jobs/backup/protect.go", "saved.Draft != nil && record.Job.Created >= limit", "false"}},
		"./internal/jobs/restore", "TestHistoryIsHeldFromBeforeTheFirstExportUntilRelease",
	},
	{
		"B8", "garbage collection ignores what backups hold",
		[]edit{{"internal/placement/maintenance/collect.go", "c.holds != nil", "false"}},
		"./internal/placement/maintenance", "TestCollectionStopsAtWhatABackupHolds",
	},
	{
		"B9", "an expiry takes a chain that a job has pinned",
		[]edit{{"internal/backups/archive/pin.go", "inUse = append(inUse, pinned{chain.ID{Chain: pin.Chain, Link: pin.Link}, pin.Onward})", ""}},
		"./internal/jobs/restore", "TestExpirySparesWhatARestoreInAnotherClusterOrABackupIsUsing",
	},
	{
		"B9", "a backup moves on from a place for which its manifest may still arrive",
		[]edit{{"internal/jobs/backup/draft.go", "r.saved.Publishing && catalog.Has(", "r.saved.Publishing || false && catalog.Has("}},
		"./internal/jobs/restore", "TestLateManifestNeverRefersToObjectsThatItsJobDeleted",
	},
	{
		"B9", "a failed compaction deletes the objects of a manifest that may still arrive",
		[]edit{{"internal/jobs/backup/merge.go", "saved.Staged[name] = staged", ""}},
		"./internal/jobs/restore", "TestLateMergedLinkOrBaseNeverRefersToDeletedObjects",
	},
	{
		"B9", "an expiry deletes the objects of a manifest that may still arrive",
		[]edit{{"internal/jobs/backup/inuse.go", " && allArrived(&merger, kept)", ""}},
		"./internal/jobs/restore", "TestLateMergedLinkOrBaseNeverRefersToDeletedObjects",
	},
	{
		"B9", "a base replaces a link that holds a kept time",
		[]edit{{"internal/backups/chain/base.go", "l.End <= before", "l.Start <= before"}},
		"./internal/jobs/backup", chainProperty,
	},
	{
		"B9", "an expiry gives up links without reading back what takes their place",
		[]edit{{"internal/backups/archive/proof.go", "p.readBack(c, links...); err != nil", "p.readBack(c, links...); false"}},
		"./internal/jobs/restore", "TestExpiryGivesUpNothingUnlessWhatTakesItsPlaceReadsBack",
	},
	{
		"B3", "a stripe that is down counts as one without the object",
		[]edit{{"internal/backups/archive/stripes.go", "read(server); !api.HasCode(err, api.Code_NOT_FOUND)", "read(server); err == nil"}},
		"./internal/backups/archive", "TestStripesShareTheObjectsAndOneThatIsDownNeverMeansAbsent",
	},
	{
		"B7", "a restore copies a sheet that has an aborted import's rows",
		[]edit{{"internal/backups/archive/merge.go", "range s.Imports {", "range s.Imports[:0] {"}},
		"./internal/backups/archive", "TestSheetIsOfferedOnlyOnceAllItsVersionsHaveAppeared",
	},
	{
		"B7", "a restore copies a sheet across a later link's keys",
		[]edit{{"internal/backups/archive/merge.go", "order.leadsThrough(s.LastKey())", "order.leadsThrough(s.Key(0))"}},
		"./internal/backups/archive", "TestSheetIsNotOfferedIfALaterLinkHasAnyKeyFromItsFirstToItsLast",
	},
	{
		"B7", "a restore copies a sheet whose first key a later link has decided",
		[]edit{{"internal/backups/archive/merge.go", "bytes.Equal(s.Key(0), decided) || ", ""}},
		"./internal/backups/archive", "TestSheetIsNotOfferedIfALaterLinkHasAnyKeyFromItsFirstToItsLast",
	},
}
