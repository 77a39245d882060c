package main

const chainProperty = "TestSplitsPagesBackupTimesAndCompactionNeverChangeARestore"

var chainBugs = []bug{
	{
		"B8", "a merged link serves a time before its end",
		[]edit{{"internal/chain/merged.go", " && l.End <= asOf", ""}},
		"./internal/backup", chainProperty,
	},
	{
		"B8", "compaction drops a deletion that hides an older link's row",
		[]edit{{"internal/archive/merge.go", "e.Deleted && bottom", "e.Deleted"}},
		"./internal/backup", chainProperty,
	},
	{
		"B8", "a running backup holds no history",
		[]edit{{"internal/backup/protect.go", "saved.Draft != nil && record.Job.Created >= limit", "false"}},
		"./internal/restore", "TestHistoryIsHeldFromBeforeTheFirstExportUntilRelease",
	},
	{
		"B8", "garbage collection ignores what backups hold",
		[]edit{{"internal/upkeep/collect.go", "c.holds != nil", "false"}},
		"./internal/upkeep", "TestCollectionStopsAtWhatABackupHolds",
	},
	{
		"B9", "an expiry takes a chain that a job has pinned",
		[]edit{{"internal/archive/pin.go", "inUse = append(inUse, chain.ID{Chain: pin.Chain, Link: pin.Link})", ""}},
		"./internal/restore", "TestExpirySparesWhatARestoreInAnotherClusterOrABackupIsUsing",
	},
	{
		"B9", "a backup moves on from a place for which its manifest may still arrive",
		[]edit{{"internal/backup/runner.go", "r.saved.Publishing && !catalog.Has(", "false && !catalog.Has("}},
		"./internal/restore", "TestLateManifestNeverRefersToObjectsThatItsJobDeleted",
	},
	{
		"B9", "a failed compaction deletes the objects of a manifest that may still arrive",
		[]edit{{"internal/backup/merge.go", "saved.Staged[name] = staged", ""}},
		"./internal/restore", "TestLateMergedLinkOrBaseNeverRefersToDeletedObjects",
	},
	{
		"B9", "an expiry deletes the objects of a manifest that may still arrive",
		[]edit{{"internal/backup/expire.go", " && allArrived(record.Checkpoint, kept)", ""}},
		"./internal/restore", "TestLateMergedLinkOrBaseNeverRefersToDeletedObjects",
	},
	{
		"B9", "a base replaces a link that holds a kept time",
		[]edit{{"internal/chain/base.go", "l.End <= before", "l.Start <= before"}},
		"./internal/backup", chainProperty,
	},
	{
		"B9", "an expiry gives up links without reading back what takes their place",
		[]edit{{"internal/archive/expire.go", "x.Check(c); err != nil", "x.Check(c); false"}},
		"./internal/restore", "TestExpiryGivesUpNothingUnlessWhatTakesItsPlaceReadsBack",
	},
	{
		"B3", "a stripe that is down counts as one without the object",
		[]edit{{"internal/archive/stripes.go", "read(server); !api.HasCode(err, api.Code_NOT_FOUND)", "read(server); err == nil"}},
		"./internal/archive", "TestStripesShareTheObjectsAndOneThatIsDownNeverMeansAbsent",
	},
}
