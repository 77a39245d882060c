package history

import "time"

// Wait is the time for which a caller waited for one call, over all its runs and pages.
type Wait struct {
	// Name says where the call was made, for people.
	Name string
	Period
}

// Calm is a Period in which the cluster was healthy, and met neither a fault nor overload.
type Calm struct {
	Period
	// Bound is how much of it one call may take.
	Bound time.Duration
}

// checkHangs checks that no call spends too long in a healthy cluster, however it ends and whenever it began.
func (c *checker) checkHangs() {
	for _, calm := range c.Calms {
		for _, w := range c.Waits {
			if took := calm.Overlap(w.Period); took > calm.Bound {
				c.violate("P10", "hang", nil, "the call in %s, made at %v, waited for %v in a healthy cluster, and the bound is %v", w.Name, w.From, took, calm.Bound)
			}
		}
	}
}
