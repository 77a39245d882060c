package admission

// Lane is a kind of call for which a sender has credit of its own. Commits are often late for reasons that are not
// their node's, such as slow followers, and the reads that need none of that must not wait with them.
type Lane uint8

const (
	// Writes are commits, locking reads and the first read of a transaction that may write. So such a transaction waits
	// before it begins, and not with its snapshot growing old.
	Writes Lane = iota
	// Reads are all other reads.
	Reads
	// Lanes is how many there are.
	Lanes
)

// Credits is what a sender is granted in each lane.
type Credits [Lanes]Credit

// AtMost returns the credits, with none over a bound.
func (c Credits) AtMost(bound Credit) Credits {
	return Credits{Writes: min(c[Writes], bound), Reads: min(c[Reads], bound)}
}

// Weights is how many calls some requests count as in each lane.
type Weights [Lanes]int32

// Weight returns what a request of some size counts as in the lane.
func (l Lane) Weight(bytes int) (w Weights) {
	w[l] = int32(1 + bytes/bytesPerCall)
	return w
}

// Plus adds up two sets of requests.
func (w Weights) Plus(v Weights) Weights {
	return Weights{Writes: w[Writes] + v[Writes], Reads: w[Reads] + v[Reads]}
}

// Lane returns that of one request. One that uses no credit waits in none.
func (w Weights) Lane() Lane {
	if w[Reads] > 0 {
		return Reads
	}
	return Writes
}
