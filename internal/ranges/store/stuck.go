package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// A store answers hails apart from its loops, so one whose engine keeps those waiting is not silent, and cannot step down
// either. It says so in its permits' notes, and its followers then treat it as silent (L10). That also stops its reads.
// So it is stuck only while all its peers are there and keep up, since each of its ranges can then do without it.

const (
	// stillTime is how long a loop must have stood still. One that is merely behind goes on making steps.
	stillTime = 250 * time.Millisecond
	// A finding about the peers is used for peersTime.
	peersTime = stillTime / 10
)

// peersFinding is whether a store's peers could take over from it.
type peersFinding struct {
	until  atomic.Int64
	keepUp atomic.Bool
}

// stuck may be called on any goroutine.
func (s *Store) stuck() bool {
	now, f := s.env.Mono(), &s.peersFinding
	if !slices.ContainsFunc(s.loops, func(l *loop) bool { return l.stoodStill(now) >= stillTime }) {
		return false
	}
	if until := f.until.Load(); int64(now) >= until && f.until.CompareAndSwap(until, int64(now+peersTime)) {
		_, peers := s.cfg.Liveness.Pulses()
		f.keepUp.Store(len(peers) > 1 && !slices.ContainsFunc(peers, s.isBehind))
	}
	return f.keepUp.Load()
}

func (s *Store) isBehind(peer liveness.Pulse) bool {
	return !s.Heard(peer.Store) || s.env.Permits.Backlog(peer.Store) >= stillTime/2
}

// stoodStill returns for how long events have waited with no step.
func (l *loop) stoodStill(now time.Duration) time.Duration {
	oldest := l.oldest.Load()
	if oldest == 0 {
		return 0
	}
	return now - time.Duration(max(oldest, l.stepped.Load()))
}
