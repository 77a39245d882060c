package store

import "github.com/tallowmere/waybill/internal/ranges/command"

// HeldStates returns the replicated states of the ranges whose leases the store has. They must not be changed.
func (s *Store) HeldStates() (states []*command.State) {
	for _, r := range s.index.all() {
		if h := r.Holder(); h != nil {
			states = append(states, h.State())
		}
	}
	return states
}
