package store

// SetHedging says whether followers answer hedged reads. Every node must know protocol.Hedges before it is turned on.
// A holder keeps their rules until its lease ends.
func (s *Store) SetHedging(on bool) {
	if was := s.env.Hedging.On.Swap(on); on && !was {
		s.WakeAll()
	}
}

// Hedges counts the hedged reads that the store's followers have answered and declined.
func (s *Store) Hedges() (answered, declined uint64) {
	return s.env.Hedging.Answered.Load(), s.env.Hedging.Declined.Load()
}
