package chain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// Statuses is entries of the import status table, in order of import.
type Statuses []*chainpb.Outcome

// NewStatuses returns the status table that gives each import's commit timestamp, zero for one without.
func NewStatuses(committed map[uint64]hlc.Timestamp) Statuses {
	statuses := make(Statuses, 0, len(committed))
	for id, at := range committed {
		statuses = append(statuses, &chainpb.Outcome{Import: id, Committed: at})
	}
	slices.SortFunc(statuses, compareOutcomes)
	return statuses
}

// StatusesOf returns what some consecutive links say of imports. A link lists those that are new or have changed since
// the one before it, so the result is whole if the links start with the chain's first.
func StatusesOf(links []Link) Statuses {
	var statuses Statuses
	for _, l := range slices.Backward(links) {
		statuses = append(statuses, l.Ledger...)
	}
	return firstOfEach(statuses)
}

// firstOfEach puts entries in order, and keeps the first of each import.
func firstOfEach(statuses Statuses) Statuses {
	slices.SortStableFunc(statuses, compareOutcomes)
	return slices.CompactFunc(statuses, func(a, b *chainpb.Outcome) bool { return a.Import == b.Import })
}

// Completed returns a link's entries with the commits of the imports whose rows it has, wherever neither they nor the
// entries before it say so. The ranges show those rows even if the cluster's own tables have been put back.
func (l Statuses) Completed(before Statuses, met map[uint64]hlc.Timestamp) Statuses {
	known, missing := firstOfEach(slices.Concat(l, before)), maps.Clone(met)
	maps.DeleteFunc(missing, func(id uint64, at hlc.Timestamp) bool {
		appeared, err := known.VisibleFrom(&rows.Entry{Import: id})
		return err == nil && appeared == at
	})
	return firstOfEach(slices.Concat(NewStatuses(missing), l))
}

func compareOutcomes(a, b *chainpb.Outcome) int { return cmp.Compare(a.Import, b.Import) }

// VisibleFrom returns when a version appeared: its own timestamp or, for an import's row, that of the
// import's commit. The rows of an import that has not committed never appear, and get hlc.Max.
// This is the guard against aborted rows that holds even in the middle of their import (B7).
func (l Statuses) VisibleFrom(e *rows.Entry) (hlc.Timestamp, error) {
	if e.Import == 0 {
		return e.Timestamp, nil
	}
	i, known := slices.BinarySearchFunc(l, e.Import, func(o *chainpb.Outcome, id uint64) int { return cmp.Compare(o.Import, id) })
	if !known {
		return 0, damaged("the backup holds rows of import %d, which its import status table does not list", e.Import)
	}
	return cmp.Or(l[i].Committed, hlc.Max), nil
}
