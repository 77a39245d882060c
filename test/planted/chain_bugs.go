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
		[]edit{{"internal/archive/pin.go", "inUse[pin.Chain] = true", ""}},
		"./internal/restore", "TestExpirySparesWhatARestoreInAnotherClusterOrABackupIsUsing",
	},
	{
		"B9", "a backup moves on from a place for which its manifest may still arrive",
		[]edit{{"internal/backup/runner.go", "r.saved.Publishing && !catalog.Has(", "false && !catalog.Has("}},
		"./internal/restore", "TestLateManifestNeverRefersToObjectsThatItsJobDeleted",
	},
	{
		"B3", "a stripe that is down counts as one without the object",
		[]edit{{"internal/archive/stripes.go", "read(server); !api.HasCode(err, api.Code_NOT_FOUND)", "read(server); err == nil"}},
		"./internal/archive", "TestStripesShareTheObjectsAndOneThatIsDownNeverMeansAbsent",
	},
}
