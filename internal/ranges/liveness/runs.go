package liveness

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Runs returns the store's lineage and then the present incarnation, for stores that share no range with this one (F4).
// The last position is one that a peer has echoed, so a process that a copy has replaced never claims more than the copy has.
// It returns nil while there is none.
func (t *Table) Runs() (runs []*wire.LogPosition) {
	t.step(func(now instant) { runs = t.machine.runs(now) })
	return runs
}

func (m *machine) runs(now instant) []*wire.LogPosition {
	position := m.echoed
	if m.solo {
		position = now.position
	}
	if m.stale || position == 0 {
		return nil
	}
	return append(slices.Clone(m.lineage.Ends), &wire.LogPosition{Incarnation: m.incarnation, Position: position})
}

// Reached returns how far the logs of a range's voters are known to have come. It takes no lock.
func (t *Table) Reached(d *wire.Descriptor) (reached []*wire.Reached) {
	for _, r := range d.Replicas {
		at := t.Echo(r.Store)
		if r.Store == t.cfg.Self {
			at = &wire.LogPosition{Incarnation: t.Incarnation(), Position: t.cfg.Disk.Position()}
		}
		if at != nil && r.Role != wire.Replica_LEARNER {
			reached = append(reached, &wire.Reached{Store: r.Store, Incarnation: at.Incarnation, Position: at.Position})
		}
	}
	if len(reached) == 1 {
		reached[0].Sole = true
	}
	return reached
}

// Lacks reports whether this disk lacks some of the history that a result of Runs shows.
func (t *Table) Lacks(runs []*wire.LogPosition) (lacks bool) {
	if len(runs) > 0 {
		t.step(func(now instant) { lacks = t.machine.outrun(now, runs[len(runs)-1]) })
	}
	return lacks
}

// Forked reports whether two results of one store's Runs, in either order, cannot both be from one history of its disk,
// or are so many starts apart that nothing can show it. Either may have been cut down to its last runs.
func Forked(a, b []*wire.LogPosition) bool { return leftOut(a, b) || leftOut(b, a) }

// leftOut reports whether the history of b should hold the present position of a, and is not known to.
func leftOut(a, b []*wire.LogPosition) bool {
	if len(a) == 0 {
		return false
	}
	at := a[len(a)-1]
	i := slices.IndexFunc(b, func(run *wire.LogPosition) bool { return starts(run.Incarnation) == starts(at.Incarnation) })
	if i < 0 {
		return len(b) > maxLineage && starts(at.Incarnation) < starts(b[0].Incarnation)
	}
	return b[i].Incarnation != at.Incarnation || i < len(b)-1 && b[i].Position < at.Position
}

// Further reports whether a goes further than b, of two results of Runs from one history. Either may be empty.
func Further(a, b []*wire.LogPosition) bool {
	if len(a) == 0 || len(b) == 0 {
		return len(a) > 0
	}
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.Incarnation, y.Incarnation), cmp.Compare(x.Position, y.Position)) > 0
}
