package store

import (
	"slices"

	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// wakeAtOnce is how many replicas a loop wakes before it turns to its other events. To wake thousands takes tens of milliseconds
// of a core, and each store that comes or goes calls for that several times.
const wakeAtOnce = 32

// round is a loop's way through all its replicas.
type round struct {
	left []*replica.Replica
	// again says that there has been news since it began.
	again bool
}

// WakeAll has every replica look again at what it knows of other stores.
func (s *Store) WakeAll() {
	for _, l := range s.loops {
		if !l.waking.Swap(true) {
			l.post(event{run: l.wakeAll})
		}
	}
}

func (l *loop) wakeAll() {
	l.waking.Store(false)
	l.round.again = len(l.round.left) > 0
	if !l.round.again {
		l.beginRound()
		l.wakeSome()
	}
}

func (l *loop) beginRound() {
	l.round = round{left: slices.DeleteFunc(l.store.index.all(), func(r *replica.Replica) bool { return l.store.loopOf(r) != l })}
}

func (l *loop) wakeSome() {
	now, n := l.store.env.Mono(), min(len(l.round.left), wakeAtOnce)
	for _, r := range l.round.left[:n] {
		due := r.Tick(now)
		l.scheduleTick(r, due)
		if due <= now || r.HasMail() {
			l.setDirty(r)
		}
	}
	clear(l.round.left[:n])
	l.round.left = l.round.left[n:]
	if len(l.round.left) == 0 && l.round.again {
		l.beginRound()
	}
	if len(l.round.left) > 0 {
		l.post(event{run: l.wakeSome})
	}
}
