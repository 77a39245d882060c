package store

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

const vouchPoll = 50 * time.Millisecond

// awaitVouchers tells the liveness table once every replica counts (R6), so that the next restart need
// not answer for this one too.
func (s *Store) awaitVouchers() {
	live := s.cfg.Liveness
	for !live.AllVouched() && pace.Sleep(s.ctx, vouchPoll) {
		if !slices.ContainsFunc(s.index.all(), func(r *replica.Replica) bool { return !r.Vouched() }) {
			live.SetAllVouched()
		}
	}
}

// Absent returns, in order, the stores that replicas here are missing. Some replica is not vouched for
// until each awaited one has checked it (R6), and some range has no majority without a needed one.
func (s *Store) Absent() (awaited, needed []wire.StoreID) {
	for _, r := range s.index.all() {
		awaited = append(awaited, r.Awaited()...)
		needed = append(needed, s.needed(r.Route().Range)...)
	}
	slices.Sort(awaited)
	slices.Sort(needed)
	return slices.Compact(awaited), slices.Compact(needed)
}

// needed counts the voters of a joint configuration as one set, since it has usually ended without the
// replica here knowing yet.
func (s *Store) needed(d *wire.Descriptor) (silent []wire.StoreID) {
	heard := 0
	for _, r := range d.Replicas {
		switch {
		case r.Role == wire.Replica_LEARNER:
		case r.Store == s.cfg.ID || s.Heard(r.Store):
			heard++
		default:
			silent = append(silent, r.Store)
		}
	}
	if heard > len(silent) {
		return nil
	}
	return silent
}
