package admission

// Stall sums up, for a tenth of a second, which of a sender's calls wait for nodes that lag.
type Stall struct {
	// calls wait for such nodes now.
	calls int
	// These count the new calls for such nodes, and for the others.
	late, prompt int
}

// Add counts a node, or the ranges that have none. It lags if more calls wait for it than have come in this time.
func (s *Stall) Add(came, waiting int) {
	if waiting > came {
		s.calls, s.late = s.calls+waiting, s.late+came
	} else {
		s.prompt += came
	}
}

// isPartial reports whether most new calls are spared.
func (s Stall) isPartial() bool { return s.prompt > s.late }
