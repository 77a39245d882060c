package consensus

// Reach returns where a leader's log ends, and how much of it a follower has acknowledged.
func (g *Group) Reach(follower uint32) (last, acknowledged uint64) {
	last = g.Followers(func(f Follower) {
		if f.Serial == follower {
			acknowledged = f.Match
		}
	})
	return last, acknowledged
}
