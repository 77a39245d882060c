package slowness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A node that crashes forgets that it did, so its peers keep the count.
const (
	// A peer lapses when it restarts, or is silent for lapseTime, unless it was draining.
	lapseTime = time.Second
	// It relapses if that comes within lapseMemory of its last return. It is named for that until namedTime after the next.
	lapseMemory = time.Minute
	namedTime   = 15 * time.Second
)

// lapses has the attendance of each peer.
type lapses map[wire.StoreID]attendance

type attendance struct {
	incarnation uint64
	heard       time.Duration
	// It has been silent for silent, and back from its last lapse for back.
	silent, back     time.Duration
	excused          bool
	lapsed, relapsed bool
}

// next returns the attendance one look later.
func (l lapses) next(peers []Peer) lapses {
	next := make(lapses, len(peers))
	for _, p := range peers {
		if a, known := l[p.Store]; known {
			next[p.Store] = a.next(p)
		} else if p.InTouch {
			next[p.Store] = attendance{incarnation: p.Incarnation, heard: p.Heard}
		}
	}
	return next
}

func (a attendance) next(p Peer) attendance {
	wasAway, restarted, excused := a.silent >= lapseTime, p.Incarnation != a.incarnation, a.excused || p.Draining
	a.silent, a.back, a.excused = a.silent+Look, a.back+Look, excused
	if p.Heard != a.heard {
		a.silent, a.excused = 0, p.Draining
	}
	a.incarnation, a.heard = p.Incarnation, p.Heard
	if excused || a.silent < lapseTime && !restarted {
		return a
	}
	if !wasAway {
		a.lapsed, a.relapsed = true, a.lapsed && a.back <= lapseMemory
	}
	a.back = 0
	return a
}

func (l lapses) relapsed() (stores []wire.StoreID) {
	for store, a := range l {
		if a.relapsed && a.back < namedTime {
			stores = append(stores, store)
		}
	}
	return stores
}

// namedByMost needs more than one peer's word, since to a node that keeps being cut off, it is all the others that lapse.
func namedByMost(self wire.StoreID, peers []Peer) bool {
	naming := count(peers, func(p Peer) bool { return slices.Contains(p.Vitals.GetRelapsed(), self) })
	return naming >= min(2, len(peers)) && 2*naming > count(peers, func(Peer) bool { return true })
}
