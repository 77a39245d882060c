package waybill

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// ImportState is what a backup knows of an import's outcome.
type ImportState string

// The states of an import.
const (
	ImportCommitted ImportState = "committed"
	ImportAborted   ImportState = "aborted"
	// ImportUndecided means that it had no outcome when the newest link was made.
	ImportUndecided ImportState = "undecided"
	// ImportNotCommitted is either of the last two. Links of the first release do not say which.
	ImportNotCommitted ImportState = "not_committed"
	// ImportPartial means that it committed, and that some ranges then lost their part of it, as in a recovery.
	ImportPartial ImportState = "partial"
	// ImportLost means that the cluster lost it. If it had committed, that is listed too, and its rows appear only in the chain that has that.
	ImportLost ImportState = "lost"
)

// ArchivedImport is an import, or a restore, that had begun to stage rows by the time of a backup.
type ArchivedImport struct {
	Job   JobID
	State ImportState
	// Timestamp is when it committed or was aborted.
	Timestamp Timestamp
	// Rows is how many rows it wrote or, unless it committed, had staged. It is nil if they were not counted, as
	// when the import was aborted before its input ended.
	Rows    *uint64
	Restore bool
}

// Imports returns the imports that the backup knows, in order of their decisions, and then the others. One is listed
// more than once if the cluster lost its commit or its abort.
func (a *Archive) Imports() ([]ArchivedImport, error) {
	if len(a.catalog) == 0 {
		return nil, chain.NoBackup()
	}
	if err := a.catalog.CutShort(); err != nil {
		return nil, err
	}
	byJob, listedUntil := map[JobID][]ArchivedImport{}, map[JobID]Timestamp{}
	for _, c := range a.catalog {
		if len(c.Links) == 0 {
			continue
		}
		statuses, end := chain.StatusesOf(c.Links), Timestamp(c.Last().End)
		read := max(end, Timestamp(c.Last().LedgerAsOf))
		for job, known := range byJob {
			// A chain lists every import but those that are retired.
			_, listed := slices.BinarySearchFunc(statuses, uint64(job), func(o *chainpb.Outcome, id uint64) int { return cmp.Compare(o.Import, id) })
			last := known[len(known)-1]
			switch alive := cmp.Or(last.Timestamp, listedUntil[job]); {
			case listed || end.Time().Sub(alive.Time()) >= api.JobsKeptFor:
			case last.showed():
				byJob[job] = withOutcome(known, ArchivedImport{Job: job, State: ImportUndecided, Restore: last.Restore}, end)
			case last.State == ImportUndecided && alive < read:
				known[len(known)-1].State = ImportLost
			}
		}
		for _, o := range statuses {
			byJob[JobID(o.Import)] = withOutcome(byJob[JobID(o.Import)], archivedImport(o), end)
			listedUntil[JobID(o.Import)] = read
		}
	}
	var imports []ArchivedImport
	for _, job := range slices.Sorted(maps.Keys(byJob)) {
		imports = append(imports, byJob[job]...)
	}
	slices.SortStableFunc(imports, func(a, b ArchivedImport) int {
		return cmp.Compare(cmp.Or(a.Timestamp, Latest), cmp.Or(b.Timestamp, Latest))
	})
	return imports, nil
}

func archivedImport(o *chainpb.Outcome) ArchivedImport {
	return ArchivedImport{Job: JobID(o.Import), State: ImportState(o.State()), Timestamp: Timestamp(o.Decided()), Rows: o.Rows, Restore: o.Restore}
}

func (imp ArchivedImport) showed() bool {
	return imp.State == ImportCommitted || imp.State == ImportPartial
}

// withOutcome adds what a chain with some end says of an import to what older chains say. No commit is ever dropped,
// and an abort only for another.
func withOutcome(known []ArchivedImport, next ArchivedImport, end Timestamp) []ArchivedImport {
	showed := slices.ContainsFunc(known, ArchivedImport.showed)
	known = slices.DeleteFunc(known, func(imp ArchivedImport) bool {
		if imp.State == ImportAborted {
			return next.State == ImportAborted && !showed
		}
		return !imp.showed() || imp.State == next.State && imp.Timestamp == next.Timestamp
	})
	if len(known) > 0 && !next.showed() && next.State != ImportAborted && known[len(known)-1].Timestamp > end {
		return known // The older chain went on while this one's full backup was made.
	}
	if showed && !next.showed() {
		next.State = ImportLost
	}
	return append(known, next)
}
