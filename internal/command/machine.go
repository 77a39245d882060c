// Package command defines a range's replicated state and the log entries that change it.
//
// The holder evaluates a request once and replicates its effects. Every replica then makes the same
// checks on the same state, so an entry either applies everywhere or is a no-op everywhere. Nothing
// here does I/O.
package command

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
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
	return Machine{State: state, Progress: &Progress{Index: 1, Term: 1, Floor: floor, Released: true}}
}

// Apply moves the state past one entry, and reports whether the command's effects are to be written.
// The command is nil for an entry that Raft made by itself.
func (m *Machine) Apply(index, term uint64, c *Command) bool {
	p := m.Progress
	p.Index, p.Term = index, term
	if c == nil || !m.accepts(term, c) {
		return false
	}
	p.Floor = max(p.Floor, c.Timestamp)
	p.Sequence = c.Sequence
	p.Released = c.ReleaseTo != 0
	if c.Acquire != nil {
		p.Holder, p.LeaseTerm = c.Acquire.Holder, term
	}
	if c.State != nil {
		m.State = c.State
	}
	return true
}

func (m *Machine) accepts(term uint64, c *Command) bool {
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
	return c.within(m.State.Range)
}

func (c *Command) within(d *wire.Descriptor) bool {
	bounds := d.Span()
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
	return c.BulkSpan() == nil || bounds.Covers(c.BulkSpan().Span())
}

// BulkSpan returns the keys that the command changes wholesale, or nil. Such a command is too slow
// to apply beside other ranges' commands.
func (c *Command) BulkSpan() *wire.Span {
	if c.GetIngest() != nil {
		return c.Ingest.Span
	}
	return c.GetClear().GetSpan()
}

// Split returns the states of the two halves, of which the right one starts at key.
func (s *State) Split(key []byte, id uint64, pinned bool) (left, right *State) {
	left = s.CloneVT()
	left.Range.Generation++
	right = left.CloneVT()
	left.Range.End = append([]byte(nil), key...)
	right.Range.Id, right.Range.Start, right.Range.Pinned = id, left.Range.End, pinned
	left.clipImports()
	right.clipImports()
	return left, right
}
