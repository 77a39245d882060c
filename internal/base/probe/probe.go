// Package probe counts how often rare branches run, so that a test can show it reached them and an
// operator can see them happen. A probe never changes what the code does.
package probe

import "sync/atomic"

// Probe counts one branch, for the whole process.
type Probe struct{ hits atomic.Uint64 }

var registered = map[string]*Probe{}

// New registers a probe under a name such as "write_met_handoff". Call it only to initialise a
// package-level variable.
func New(name string) *Probe {
	p := &Probe{}
	registered[name] = p
	return p
}

// Hit counts one run of the branch.
func (p *Probe) Hit() { p.hits.Add(1) }

// Counts returns every probe's count by name.
func Counts() map[string]uint64 {
	counts := make(map[string]uint64, len(registered))
	for name, p := range registered {
		counts[name] = p.hits.Load()
	}
	return counts
}

// Count returns one probe's count. The probe must exist.
func Count(name string) uint64 { return registered[name].hits.Load() }
