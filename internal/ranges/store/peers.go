package store

import (
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// Unheard returns the stores that share ranges with this one, and with which support has lapsed in either direction.
func (s *Store) Unheard() []wire.StoreID {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.index.shared)), s.cfg.Liveness.InTouch)
}

// Vouched reports whether the store has a replica of a range, and that counts (R6).
func (s *Store) Vouched(rangeID uint64) bool {
	r := s.index.get(rangeID)
	return r != nil && r.Vouched()
}
