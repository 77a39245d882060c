package waybill

import (
	"cmp"
	"slices"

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

// Imports returns the imports that the backup knows, in order of their decisions, and then the others.
func (a *Archive) Imports() ([]ArchivedImport, error) {
	if _, err := a.plan(Latest, nil); err != nil {
		return nil, err
	}
	var imports []ArchivedImport
	for _, o := range chain.StatusesOf(a.catalog.Links()) {
		imp := ArchivedImport{Job: JobID(o.Import), Timestamp: Timestamp(max(o.Committed, o.GetAborted())), Rows: o.Rows, Restore: o.Restore}
		switch {
		case o.Committed != 0:
			imp.State = ImportCommitted
		case o.Aborted == nil:
			imp.State = ImportNotCommitted
		case *o.Aborted == 0:
			imp.State = ImportUndecided
		default:
			imp.State = ImportAborted
		}
		imports = append(imports, imp)
	}
	slices.SortStableFunc(imports, func(a, b ArchivedImport) int {
		return cmp.Compare(cmp.Or(a.Timestamp, Latest), cmp.Or(b.Timestamp, Latest))
	})
	return imports, nil
}
