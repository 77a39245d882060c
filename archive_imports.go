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
	// ImportLost means that the cluster lost it. If it had committed, that is listed too, and its rows appear only in the chain that has that,
	// or only until a recovery undid them.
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
// more than once if the cluster lost its commit or its abort. If a manifest is lost or spoilt, it returns those that the
// others show, whose states may be out of date, and [ErrDamaged].
func (a *Archive) Imports() ([]ArchivedImport, error) {
	chains, missing := a.catalog.Records()
	byJob, listedUntil := map[JobID][]ArchivedImport{}, map[JobID]Timestamp{}
	// An outcome is recorded some time after its timestamp. recordedBy has the first reading of the status table that shows each.
	recordedBy := map[decision]Timestamp{}
	undone := map[JobID]bool{}
	for _, links := range chains {
		newest := links[len(links)-1]
		statuses, end := chain.StatusesOf(links), Timestamp(newest.End)
		read := max(end, Timestamp(newest.LedgerAsOf))
		// The older chain may have gone on while this one's full backup was made.
		tooEarlyFor := func(imp ArchivedImport) bool { return imp.Timestamp > end || recordedBy[imp.decision()] > read }
		for job, known := range byJob {
			// A chain lists every import but those that are retired.
			_, listed := slices.BinarySearchFunc(statuses, uint64(job), func(o *chainpb.Outcome, id uint64) int { return cmp.Compare(o.Import, id) })
			last := known[len(known)-1]
			switch alive := cmp.Or(last.Timestamp, listedUntil[job]); {
			case listed || end.Time().Sub(alive.Time()) >= api.JobsKeptFor:
			case last.showed():
				byJob[job] = withOutcome(known, ArchivedImport{Job: job, State: ImportUndecided, Restore: last.Restore}, tooEarlyFor)
			case last.State == ImportUndecided && alive < read:
				known[len(known)-1].State = ImportLost
			}
		}
		for _, o := range statuses {
			byJob[JobID(o.Import)] = withOutcome(byJob[JobID(o.Import)], archivedImport(o), tooEarlyFor)
			listedUntil[JobID(o.Import)] = read
			undone[JobID(o.Import)] = undone[JobID(o.Import)] || o.Undone
		}
		for _, l := range links {
			for _, o := range l.Ledger {
				d := archivedImport(o).decision()
				recordedBy[d] = min(cmp.Or(recordedBy[d], Latest), Timestamp(max(l.LedgerAsOf, l.End)))
			}
		}
	}
	var imports []ArchivedImport
	for _, job := range slices.Sorted(maps.Keys(byJob)) {
		imports = append(imports, byJob[job]...)
		if last := imports[len(imports)-1]; undone[job] && last.showed() {
			imports = append(imports, ArchivedImport{Job: job, State: ImportLost, Restore: last.Restore})
		}
	}
	slices.SortStableFunc(imports, func(a, b ArchivedImport) int {
		return cmp.Compare(cmp.Or(a.Timestamp, Latest), cmp.Or(b.Timestamp, Latest))
	})
	return imports, missing
}

// decision is one outcome of an import.
type decision struct {
	job JobID
	at  Timestamp
}

func (imp ArchivedImport) decision() decision { return decision{imp.Job, imp.Timestamp} }

func archivedImport(o *chainpb.Outcome) ArchivedImport {
	return ArchivedImport{Job: JobID(o.Import), State: ImportState(o.State()), Timestamp: Timestamp(o.Decided()), Rows: o.Rows, Restore: o.Restore}
}

func (imp ArchivedImport) showed() bool {
	return imp.State == ImportCommitted || imp.State == ImportPartial
}

// withOutcome adds what a chain says of an import to what older chains say. No commit is ever dropped,
// and an abort only for another.
func withOutcome(known []ArchivedImport, next ArchivedImport, tooEarlyFor func(ArchivedImport) bool) []ArchivedImport {
	showed := slices.ContainsFunc(known, ArchivedImport.showed)
	known = slices.DeleteFunc(known, func(imp ArchivedImport) bool {
		if imp.State == ImportAborted {
			return next.State == ImportAborted && !showed
		}
		return !imp.showed() || imp.State == next.State && imp.Timestamp == next.Timestamp
	})
	if len(known) > 0 && !next.showed() && next.State != ImportAborted && tooEarlyFor(known[len(known)-1]) {
		return known
	}
	if showed && !next.showed() {
		next.State = ImportLost
	}
	return append(known, next)
}
