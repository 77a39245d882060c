package offline

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// The states that matter here. All but lost come from [chainpb.Outcome.State].
const (
	committed = "committed"
	partial   = "partial"
	aborted   = "aborted"
	undecided = "undecided"
	lost      = "lost"
)

// Import is one thing that a backup knows of an import or a restore. The Go client's ArchivedImport describes its fields.
type Import struct {
	Job       uint64
	State     string
	Timestamp uint64
	Rows      *uint64
	Restore   bool
}

// Imports returns the imports that the backup knows, in order of their decisions, and then the others.
// If a manifest is lost or spoilt, it returns those that the others show, and the damage.
func (r *Reader) Imports() ([]Import, error) {
	chains, missing := r.Catalog.Records()
	byJob, listedUntil := map[uint64][]Import{}, map[uint64]uint64{}
	// An outcome is recorded some time after its timestamp. recordedBy has the first reading of the status table that shows each.
	recordedBy := map[decision]uint64{}
	undone := map[uint64]bool{}
	for _, links := range chains {
		newest := links[len(links)-1]
		statuses, end := chain.StatusesOf(links), newest.End
		read := max(end, newest.LedgerAsOf)
		// The older chain may have gone on while this one's full backup was made.
		tooEarlyFor := func(imp Import) bool { return imp.Timestamp > end || recordedBy[imp.decision()] > read }
		for job, known := range byJob {
			// A chain lists every import but those that are retired.
			_, listed := slices.BinarySearchFunc(statuses, job, func(o *chainpb.Outcome, id uint64) int { return cmp.Compare(o.Import, id) })
			last := known[len(known)-1]
			switch alive := cmp.Or(last.Timestamp, listedUntil[job]); {
			case listed || hlc.Time(end).Sub(hlc.Time(alive)) >= api.JobsKeptFor:
			case last.showed():
				byJob[job] = withOutcome(known, Import{Job: job, State: undecided, Restore: last.Restore}, tooEarlyFor)
			case last.State == undecided && alive < read:
				known[len(known)-1].State = lost
			}
		}
		for _, o := range statuses {
			byJob[o.Import] = withOutcome(byJob[o.Import], importOf(o), tooEarlyFor)
			listedUntil[o.Import] = read
			undone[o.Import] = undone[o.Import] || o.Undone
		}
		for _, l := range links {
			for _, o := range l.Ledger {
				d := importOf(o).decision()
				recordedBy[d] = min(cmp.Or(recordedBy[d], chain.Latest), max(l.LedgerAsOf, l.End))
			}
		}
	}
	var imports []Import
	for _, job := range slices.Sorted(maps.Keys(byJob)) {
		imports = append(imports, byJob[job]...)
		if last := imports[len(imports)-1]; undone[job] && last.showed() {
			imports = append(imports, Import{Job: job, State: lost, Restore: last.Restore})
		}
	}
	slices.SortStableFunc(imports, func(a, b Import) int {
		return cmp.Compare(cmp.Or(a.Timestamp, chain.Latest), cmp.Or(b.Timestamp, chain.Latest))
	})
	return imports, missing
}

// decision is one outcome of an import.
type decision struct {
	job uint64
	at  uint64
}

func (imp Import) decision() decision { return decision{imp.Job, imp.Timestamp} }

func importOf(o *chainpb.Outcome) Import {
	return Import{Job: o.Import, State: o.State(), Timestamp: o.Decided(), Rows: o.Rows, Restore: o.Restore}
}

func (imp Import) showed() bool {
	return imp.State == committed || imp.State == partial
}

// withOutcome adds what a chain says of an import to what older chains say. No commit is ever dropped,
// and an abort only for another.
func withOutcome(known []Import, next Import, tooEarlyFor func(Import) bool) []Import {
	showed := slices.ContainsFunc(known, Import.showed)
	known = slices.DeleteFunc(known, func(imp Import) bool {
		if imp.State == aborted {
			return next.State == aborted && !showed
		}
		return !imp.showed() || imp.State == next.State && imp.Timestamp == next.Timestamp
	})
	if len(known) > 0 && !next.showed() && next.State != aborted && tooEarlyFor(known[len(known)-1]) {
		return known
	}
	if showed && !next.showed() {
		next.State = lost
	}
	return append(known, next)
}
