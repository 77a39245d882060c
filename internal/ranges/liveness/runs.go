package liveness

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// endsShown is how many earlier incarnations Runs names.
const endsShown = 3

// Runs returns the end of the store's lineage, and then its present position. It is for stores that share no range with this one.
func (t *Table) Runs() []*wire.LogPosition {
	ends := t.machine.lineage.Ends
	return append(slices.Clone(ends[max(len(ends)-endsShown, 0):]), &wire.LogPosition{Incarnation: t.Incarnation(), Position: t.cfg.Disk.Position()})
}

// Forked reports whether two results of one store's Runs, in either order, cannot both be from one history of its disk.
func Forked(a, b []*wire.LogPosition) bool { return leftOut(a, b) || leftOut(b, a) }

// leftOut reports whether the history of b is known not to hold the present position of a.
func leftOut(a, b []*wire.LogPosition) bool {
	if len(a) == 0 {
		return false
	}
	at := a[len(a)-1]
	i := slices.IndexFunc(b, func(run *wire.LogPosition) bool { return starts(run.Incarnation) == starts(at.Incarnation) })
	return i >= 0 && (b[i].Incarnation != at.Incarnation || i < len(b)-1 && b[i].Position < at.Position)
}
