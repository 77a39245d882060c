package txn

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// Footprint is what a commit's parts do: the hashes of their keys, each with a use in its last bits. Nil may be anything.
type Footprint []uint64

// Two uses of a key go together unless they make up useWrite between them.
const (
	useRead  = 1
	useAdd   = 2
	useWrite = useRead | useAdd
)

// Footprint returns that of the parts of a plan whose anchor's range has the given bounds.
func (p *Plan) Footprint(bounds span.Span) Footprint {
	if p.large() || slices.ContainsFunc(p.Reads, isSpan) {
		return nil
	}
	f := make(Footprint, 0, len(p.Reads)+len(p.Writes))
	for _, read := range p.Guarded() {
		if !bounds.Contains(read.Start) {
			f = append(f, hashOf(read.Start)&^useWrite|useRead)
		}
	}
	for _, w := range p.Writes {
		if find(p.Adds, w.Key, nil) != nil {
			f = append(f, hashOf(w.Key)&^useWrite|useAdd)
		} else if !bounds.Contains(w.Key) {
			f = append(f, hashOf(w.Key)|useWrite)
		}
	}
	return f
}

// apart reports whether neither's parts can stand in the other's way.
func (f Footprint) apart(other Footprint) bool {
	for _, a := range f {
		for _, b := range other {
			if a|useWrite == b|useWrite && (a|b)&useWrite == useWrite {
				return false
			}
		}
	}
	return f != nil && other != nil
}
