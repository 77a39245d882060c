package txn

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Plan is a transaction, or one range's part of it, made ready to evaluate.
type Plan struct {
	Txn *wire.Txn
	// Writes are in key order. Counters have no value before Run.
	Writes []*command.Version
	// Reads are the transaction's own, then the keys whose present values Run looks up.
	Reads []*wire.Span
	// Adds are as in a part, if the plan shares its counters. Their keys are the last of Reads.
	Adds []*command.Version
	// Anchor is the transaction's, if the plan is to be prepared.
	Anchor []byte

	addsIn uint16
	// covered counts, once that is needed, the transaction's reads of each written key.
	covered []int32
}

// NewPlan returns the plan for t, which it does not modify.
func NewPlan(t *wire.Txn) (*Plan, error) {
	if t == nil {
		t = &wire.Txn{}
	}
	p := &Plan{Txn: t, Reads: slices.Clip(t.Reads), Writes: make([]*command.Version, len(t.Writes))}
	for _, c := range t.Conditions {
		p.Reads = append(p.Reads, &wire.Span{Start: c.Key})
	}
	for _, key := range t.Gets {
		p.Reads = append(p.Reads, &wire.Span{Start: key})
	}
	var shareable []*wire.Span
	versions := make([]command.Version, len(t.Writes))
	for i, w := range t.Writes {
		v := &versions[i]
		v.Key, v.Value, v.Deleted = w.Key, w.Value, w.Kind == wire.Write_DELETE
		p.Writes[i] = v
		if w.MayShare() {
			shareable = append(shareable, &wire.Span{Start: w.Key})
		} else if w.Kind == wire.Write_ADD {
			p.Reads = append(p.Reads, &wire.Span{Start: w.Key})
		}
	}
	p.Reads = append(p.Reads, shareable...)
	slices.SortFunc(p.Writes, func(a, b *command.Version) int { return bytes.Compare(a.Key, b.Key) })
	for i := 1; i < len(p.Writes); i++ {
		if key := p.Writes[i].Key; bytes.Equal(key, p.Writes[i-1].Key) {
			return nil, api.Errorf(api.Code_INVALID, "the transaction writes key %q twice", keys.Bare(key))
		}
	}
	return p, nil
}

// Lookups returns the keys whose present values Run needs.
func (p *Plan) Lookups() []*wire.Span { return p.Reads[len(p.Txn.Reads):] }

// Within reports whether all of the plan's keys lie in bounds.
func (p *Plan) Within(bounds span.Span) bool { return within(bounds, p.Reads, p.Writes) }

// Clip returns the plan for the keys in bounds, less its gets and shared counters, and whether nothing is read of the others.
func (p *Plan) Clip(bounds span.Span) (clipped *Plan, blind bool) {
	t := &wire.Txn{ReadTimestamp: p.Txn.ReadTimestamp, Unnamed: p.Txn.Unnamed, LockOwner: p.Txn.LockOwner, Claim: p.Txn.Claim}
	for _, read := range p.Txn.Reads {
		if !isSpan(read) && bounds.Contains(read.Start) {
			t.Reads = append(t.Reads, read)
		} else if isSpan(read) && bounds.Overlaps(read.Span()) {
			t.Reads = append(t.Reads, wire.NewSpan(bounds.Intersect(read.Span())))
		}
	}
	for _, c := range p.Txn.Conditions {
		if bounds.Contains(c.Key) {
			t.Conditions = append(t.Conditions, c)
		}
	}
	for _, w := range p.Txn.Writes {
		if bounds.Contains(w.Key) && (len(p.Adds) == 0 || !w.MayShare()) {
			t.Writes = append(t.Writes, w)
		}
	}
	clipped, _ = NewPlan(t) // It writes no key twice, since p does not.
	return clipped, within(bounds, p.Reads, nil)
}

// EarlyKey returns the key that the transaction read early, or nil.
func (p *Plan) EarlyKey() []byte { return p.Txn.Early().GetKey() }

// read reports whether the transaction has read the key of its i-th write, early or not.
func (p *Plan) read(i int) bool {
	if !p.Txn.MayConflict() {
		return false
	}
	if bytes.Equal(p.Writes[i].Key, p.EarlyKey()) {
		return true
	}
	if p.covered == nil {
		p.covered = make([]int32, len(p.Writes)+1)
		for _, read := range p.Txn.Reads {
			keys := read.Span()
			from, _ := position(p.Writes, keys.Start)
			to, _ := position(p.Writes, keys.End)
			p.covered[from]++
			p.covered[max(from, to)]--
		}
		for i := range p.Writes {
			p.covered[i+1] += p.covered[i]
		}
	}
	return p.covered[i] > 0
}

func (p *Plan) large() bool { return len(p.Reads)+len(p.Writes) > maxIndexedKeys }

// Run checks the conditions and works out the counters, given each key's present version. It returns
// a row for each get, then one for each counter. That of an add which commutes is empty, since its caller learns no sum.
func (p *Plan) Run(present func(key []byte) (*wire.Row, error)) ([]*wire.Row, error) {
	for _, c := range p.Txn.Conditions {
		row, err := present(c.Key)
		if err != nil {
			return nil, err
		}
		seen := c.Source.GetTimestamp()
		if row.Deleted != c.Absent || !c.Absent && !bytes.Equal(row.Value, c.Value) || seen != 0 && seen != row.Timestamp {
			if c.Early {
				return nil, Conflict(c.Key)
			}
			return nil, api.Errorf(api.Code_CONDITION_FAILED, "the condition on key %q is not met", keys.Bare(c.Key))
		}
	}
	results, err := p.get(present)
	if err != nil {
		return nil, err
	}
	for _, w := range p.Txn.Writes {
		if w.Kind != wire.Write_ADD {
			continue
		}
		row, err := present(w.Key)
		if err != nil {
			return nil, err
		}
		sum, err := row.Plus(w.Delta)
		if err != nil {
			return nil, err
		}
		find(p.Writes, w.Key, nil).Value = sum
		result := &wire.Row{}
		if !w.Commutes {
			result.Key, result.Value = w.Key, sum
		}
		results = append(results, result)
	}
	return results, CheckResults(p.Txn, results)
}

// Conflict returns the error for a transaction whose read of key no longer holds.
func Conflict(key []byte) error {
	if prefix, id, _ := keys.CutIndex(key); id != 0 {
		return api.Errorf(api.Code_CONFLICT, "what the transaction looked up in an index of %q has changed since", prefix)
	}
	return api.Errorf(api.Code_CONFLICT, "what the transaction read at key %q has changed since", keys.Bare(key))
}

// find returns the first of the sorted writes that lies in [start, end), or nil.
func find(writes []*command.Version, start, end []byte) *command.Version {
	i, exact := position(writes, start)
	if exact || i < len(writes) && bytes.Compare(writes[i].Key, end) < 0 {
		return writes[i]
	}
	return nil
}

func position(writes []*command.Version, key []byte) (i int, exact bool) {
	return slices.BinarySearchFunc(writes, key, func(w *command.Version, key []byte) int { return bytes.Compare(w.Key, key) })
}

func rowOf(w *command.Version, ts hlc.Timestamp) *wire.Row {
	return &wire.Row{Key: w.Key, Value: w.Value, Deleted: w.Deleted, Timestamp: ts}
}

func isSpan(s *wire.Span) bool { return len(s.End) > 0 }

// shareKey reports whether two sorted lists of writes have a key in common.
func shareKey(a, b []*command.Version) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	return slices.ContainsFunc(a, func(w *command.Version) bool { return find(b, w.Key, nil) != nil })
}

func readsAny(reads []*wire.Span, writes []*command.Version) bool {
	return slices.ContainsFunc(reads, func(s *wire.Span) bool { return find(writes, s.Start, s.End) != nil })
}

func within(bounds span.Span, reads []*wire.Span, writes []*command.Version) bool {
	for _, s := range reads {
		if !bounds.Contains(s.Start) || bytes.Compare(s.End, bounds.End) > 0 {
			return false
		}
	}
	return len(writes) == 0 || bounds.Contains(writes[0].Key) && bounds.Contains(writes[len(writes)-1].Key)
}
