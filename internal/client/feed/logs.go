package feed

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/cursor"
)

// checkEvery is how often a feed checks its proof though nothing calls for it. Its ranges may have left the stores
// that went back, and a store that was silent may have returned.
const checkEvery = 10 * time.Second

// logs keeps a feed's proof, and says when the stores must be asked about it (F5). It does no I/O.
//
// A disk can go back only between two runs of its store. So once a proof has passed a check, it needs no other while
// exports name the same runs. A run leaves the proof only on its store's word that a later one holds all of it.
type logs struct {
	proof cursor.Proof
	// partial says that the proof may leave out the voters of some ranges, so the next period must ask even the idle ones.
	partial bool
	// retired are the runs that have left the proof since then. Cursors name them until their successors are known.
	retired []*wire.Reached
	// checked is when the proof last passed, or zero if it must be checked before the feed gives more.
	checked time.Time
	// answered has the run in which each store answered that check, and silent the stores that it went without.
	answered map[wire.StoreID]uint64
	silent   []wire.StoreID
	// voting are the stores that an export has named since then. They are not gone, whatever the list of nodes says.
	voting map[wire.StoreID]bool
}

func newLogs(proof cursor.Proof) logs {
	l := logs{proof: proof, voting: map[wire.StoreID]bool{}}
	if len(proof) == 0 {
		l.partial, l.checked = true, time.Now()
	}
	return l
}

// whole returns the proof for a cursor.
func (l *logs) whole() cursor.Proof {
	if len(l.retired) == 0 {
		return l.proof
	}
	var all cursor.Proof
	all.Add(slices.Concat(l.proof, l.retired)...)
	return all
}

func (l *logs) due() bool { return l.checked.IsZero() || time.Since(l.checked) > checkEvery }

// suspect calls for a check.
func (l *logs) suspect() { l.checked = time.Time{} }

// note adds what an export named.
func (l *logs) note(reached []*wire.Reached) {
	for _, r := range reached {
		known, answered := l.proof.Find(r), l.answered[r.Store]
		switch {
		case known != nil:
			// A page that was read ahead may go further in a run than the store was asked about.
			if answered != 0 && answered != r.Incarnation && r.Position > known.Position {
				l.suspect()
			}
		case answered == r.Incarnation && !l.checked.IsZero():
			l.proof = slices.DeleteFunc(l.proof, func(earlier *wire.Reached) bool { return earlier.Store == r.Store })
		case answered != 0 || len(l.silent) > 0 || l.namesNode(wire.NodeOf(r.Store)):
			l.suspect()
			l.silent = without(l.silent, r.Store)
		}
		l.voting[r.Store] = true
		l.proof.Add(r)
	}
}

func (l *logs) namesNode(node uint32) bool {
	return slices.ContainsFunc(l.proof, func(r *wire.Reached) bool { return wire.NodeOf(r.Store) == node })
}

// passed takes a verdict that found no loss, and drops the runs that can show none later.
func (l *logs) passed(v verdict) {
	var kept cursor.Proof
	for i, r := range l.proof {
		keep, succeeded := true, false
		switch {
		case slices.Contains(v.silent, r.Store):
		case slices.Contains(v.gone, r.Store):
			keep = l.voting[r.Store]
			l.partial = l.partial || !keep
		case slices.Contains(v.lacking, r.Store) || slices.Contains(v.healed, r.Store):
			keep = r.Incarnation == v.answered[r.Store]
			l.partial = true
		default:
			succeeded = true
			keep = i+1 == len(l.proof) || l.proof[i+1].Store != r.Store
		}
		if keep {
			kept = append(kept, r)
		} else if !succeeded {
			l.retired = append(l.retired, r)
		}
	}
	l.proof, l.checked, l.answered, l.silent = kept, time.Now(), v.answered, v.silent
	clear(l.voting)
}

// without leaves its argument as it is.
func without(stores []wire.StoreID, store wire.StoreID) []wire.StoreID {
	return slices.DeleteFunc(slices.Clone(stores), func(id wire.StoreID) bool { return id == store })
}
