// Package command defines a range's replicated state and the log entries that change it.
//
// The holder evaluates a request once and replicates its effects. Every replica then makes the same
// checks on the same state, so an entry either applies everywhere or is a no-op everywhere. Nothing
// here does I/O.
package command

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Machine is a range's replicated state, apart from its rows and records. A State is never modified
// once it is here, so it may be shared; Progress is modified in place.
type Machine struct {
	State    *State
	Progress *Progress
}

// NewMachine returns the state of a range that has had no holder yet and takes no write at or below
// floor. Its log starts after an imaginary first entry.
func NewMachine(state *State, floor hlc.Timestamp) Machine {
	return Machine{State: state, Progress: &Progress{Index: 1, Term: 1, Floor: floor, Written: floor, Released: true}}
}

// Apply moves the state past one entry, and reports whether the command's effects are to be written.
// The command is nil for an entry that Raft made by itself.
func (m *Machine) Apply(index, term uint64, c *Command) bool {
	return m.ApplyWithin(m.State.Range.Span(), index, term, c)
}

// ApplyWithin is Apply for a caller that has the range's present bounds at hand.
func (m *Machine) ApplyWithin(bounds span.Span, index, term uint64, c *Command) bool {
	p := m.Progress
	p.Index, p.Term = index, term
	if c == nil || !m.accepts(bounds, term, c) {
		return false
	}
	p.Floor = max(p.Floor, c.Timestamp)
	if c.AddsVersions() {
		p.Written = max(p.Written, c.Timestamp)
	}
	p.Sequence, p.Born = c.Sequence, max(p.Born, c.Born)
	p.Released = c.ReleaseTo != 0
	if c.Acquire != nil {
		p.Holder, p.LeaseTerm = c.Acquire.Holder, term
	}
	if c.State != nil {
		if checksInvariants {
			if err := m.State.checkSuccessor(c.State); err != nil {
				panic(err)
			}
		}
		m.State = c.State
	}
	return true
}

func (m *Machine) accepts(bounds span.Span, term uint64, c *Command) bool {
	p := m.Progress
	if c.Acquire != nil {
		// L9: the earlier holder's reads must be under the floor, by its doing or by this record's.
		return term > p.LeaseTerm && (p.Released || c.Acquire.PriorTerm == p.LeaseTerm)
	}
	// X5: a command may have been computed from the one before it.
	if term != p.LeaseTerm || p.Released || c.Sequence != p.Sequence+1 {
		return false
	}
	if c.Fresh && c.Timestamp <= p.Floor {
		return false
	}
	return c.within(bounds)
}

func (c *Command) within(bounds span.Span) bool {
	for _, w := range c.Writes {
		if !bounds.Contains(w.Key) {
			return false
		}
	}
	for _, r := range c.Records {
		if !bounds.Contains(r.Key) {
			return false
		}
	}
	return c.bulkSpan() == nil || bounds.Covers(c.bulkSpan().Span())
}

// AddsVersions reports whether the range has new versions once the command has applied.
func (c *Command) AddsVersions() bool { return len(c.Writes) > 0 || c.Ingest != nil || c.Absorb != 0 }

// Slow reports whether the command takes too long to apply beside other ranges' commands.
func (c *Command) Slow() bool { return c.bulkSpan() != nil || c.GetAbsorb() != 0 || c.GetFlush() }

// bulkSpan returns the keys that the command changes wholesale, or nil.
func (c *Command) bulkSpan() *wire.Span {
	if c.GetIngest() != nil {
		return c.Ingest.Span
	}
	return cmp.Or(c.GetClear().GetSpan(), c.GetCollect())
}

// Proposal is a command on its way to the log. Unless it changes the replicas it may come with its encoding, and if it only
// writes rows and records, as that alone.
type Proposal struct {
	Command *Command
	Encoded []byte
}
