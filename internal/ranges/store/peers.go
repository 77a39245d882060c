package store

import "github.com/tallowmere/waybill/api/wire"

// Unheard returns the stores that share ranges with this one, and with which support has lapsed in either direction.
func (s *Store) Unheard() (stores []wire.StoreID) {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	live := s.cfg.Liveness
	for store := range s.index.shared {
		if p := live.Peer(store); p.Supported() == 0 || p.Grant().Until <= live.Mono() {
			stores = append(stores, store)
		}
	}
	return stores
}

// Vouched reports whether the store has a replica of a range, and that counts (R6).
func (s *Store) Vouched(rangeID uint64) bool {
	r := s.index.get(rangeID)
	return r != nil && r.Vouched()
}
