package slowness

import "time"

// Theft measures [Reading.Stolen]. An idle process does not ask, since that would be much of what it does.
type Theft struct {
	// Sum returns all the time that has been stolen from each core. It may be nil.
	Sum func() time.Duration
	// last is zero unless the last look asked.
	last time.Duration
}

// Look is told the time since the last look, and how many cores the process has used in it.
func (t *Theft) Look(took time.Duration, cores float64) time.Duration {
	before := t.last
	t.last = 0
	if t.Sum != nil && cores >= busyCores {
		t.last = t.Sum()
	}
	if before == 0 || t.last < before {
		return 0
	}
	return time.Duration(float64(t.last-before) / took.Seconds())
}
