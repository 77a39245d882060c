package store

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// Unvouched reports whether some replica has been in doubt since the store started.
func (s *Store) Unvouched() bool {
	return slices.ContainsFunc(s.index.all(), (*replica.Replica).Unvouched)
}

// Admitted reports whether some range could commit with this run of the store.
func (s *Store) Admitted() bool {
	return slices.ContainsFunc(s.index.all(), (*replica.Replica).Admitted)
}

// AloneInDoubt reports whether such a replica is its range's only voter, and so waits while liveness is Inquiring.
func (s *Store) AloneInDoubt() bool {
	return slices.ContainsFunc(s.index.all(), (*replica.Replica).AloneInDoubt)
}

// Absent returns, in order, the stores that replicas here are missing. Some replica stays in doubt until each
// awaited one is back (R6), and some range has no majority without a needed one.
func (s *Store) Absent() (awaited, needed []wire.StoreID) {
	if voucher := s.cfg.Liveness.Voucher(); voucher != 0 {
		awaited = append(awaited, voucher)
	}
	for _, r := range s.index.all() {
		route := r.Route()
		own := route.Range
		if route.Holder != 0 && r.Awaited() == nil && s.needed(own) == nil {
			continue // without a look at the directory, which takes most of the time
		}
		if s.current(own) {
			awaited, needed = append(awaited, r.Awaited()...), append(needed, s.needed(own)...)
			continue
		}
		// A replica whose keys have all gone to ranges that do without this store stays until a holder says so, and there may be none.
		if s.leftover(own) {
			continue
		}
		awaited = append(awaited, r.Awaited()...)
		for _, d := range s.latest(own) {
			if d.ReplicaOn(s.cfg.ID) != nil {
				needed = append(needed, s.needed(d)...)
			}
		}
	}
	slices.Sort(awaited)
	slices.Sort(needed)
	return slices.Compact(awaited), slices.Compact(needed)
}

// current reports whether a range has this store, and the directory is sure to know nothing newer of it.
func (s *Store) current(d *wire.Descriptor) bool {
	return s.cfg.Generation != nil && s.cfg.Generation(d.Start) <= d.Generation && d.ReplicaOn(s.cfg.ID) != nil
}

// leftover reports whether all of a replica's keys are known to have gone to ranges that do without this store.
func (s *Store) leftover(d *wire.Descriptor) bool {
	return !slices.ContainsFunc(s.latest(d), func(later *wire.Descriptor) bool { return later.ReplicaOn(s.cfg.ID) != nil })
}

// latest returns the ranges that all of a replica's keys are known to have gone to since, or else its own.
func (s *Store) latest(d *wire.Descriptor) (latest []*wire.Descriptor) {
	for key := d.Start; bytes.Compare(key, d.End) < 0; {
		var later *wire.Descriptor
		if s.cfg.Directory != nil {
			later = s.cfg.Directory(key, false).GetRange()
		}
		if later.GetGeneration() <= d.Generation {
			return []*wire.Descriptor{d}
		}
		latest, key = append(latest, later), later.End
	}
	return latest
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
