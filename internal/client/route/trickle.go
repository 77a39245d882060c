package route

import (
	"sync/atomic"
	"time"
)

// A link counts as slow for trickleFactor times as long as its last slow batch took, up to longestTrickle.
const (
	trickleFactor  = 20
	longestTrickle = 2 * time.Second
)

// trickle keeps a client's requests from being late or overdue while answers cross a slow link, since theirs may be among those.
type trickle struct {
	// first and last are when bytes came, since the last whole batch. first is zero if none have.
	first, last atomic.Int64
	// until is guarded by the session's mu.
	until time.Duration
}

func (t *trickle) progressed(now time.Duration) {
	t.last.Store(int64(now))
	t.first.CompareAndSwap(0, int64(now))
}

// framed is told of each whole batch, which is slow if it has taken longer than limit to arrive.
func (t *trickle) framed(now, limit time.Duration) {
	if first := time.Duration(t.first.Swap(0)); first != 0 && now-first > limit {
		t.until = max(t.until, now+min(trickleFactor*(now-first), longestTrickle))
	}
}

func (t *trickle) goesOn(now time.Duration) bool {
	return now < t.until || t.first.Load() != 0 && now < time.Duration(t.last.Load())+2*tickEvery
}
