package slowness

import "time"

// LongestProbation is the most that a probation lasts, and how long after its end it is remembered.
const LongestProbation = 5 * time.Minute

// Probation makes a fault outlast its symptom, since a node without leases has little to be slow at.
// It doubles each time that the symptom comes back after it.
type Probation struct {
	// First is how long the first one lasts.
	First time.Duration
	// The symptom has been gone for calm.
	calm, length time.Duration
}

// Look is told once in each [Look] whether the symptom is there.
func (p *Probation) Look(symptom bool) {
	switch {
	case symptom && p.Lasts():
		p.calm = 0
	case symptom:
		p.calm, p.length = 0, min(max(2*p.length, p.First), LongestProbation)
	case p.calm >= p.length+LongestProbation:
		p.length = 0
	default:
		p.calm += Look
	}
}

// Lasts reports whether the symptom is there, or has not been gone for long enough.
func (p *Probation) Lasts() bool { return p.calm < p.length }

// End ends it early. It is still remembered.
func (p *Probation) End() { p.calm = max(p.calm, p.length) }
