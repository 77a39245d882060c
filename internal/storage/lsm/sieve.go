package lsm

import (
	"cmp"
	"math"
	"sync"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Sieve says which entries a merge may leave out. It is shown them in order, though perhaps not a key's only one, and
// never leaves out a key's first. It returns the timestamp of the key's entry that makes this one garbage, or zero.
// That counts only if no newer run cancels it, which the merge sees to.
//
// An entry that may have been rewritten stays while a lower run may hold its earlier form, which would otherwise show.
type Sieve func(entry.Entry) (beneath uint64, rewritten bool)

// Sieves reads what it needs from the tables that a compaction starts with, and returns the maker of each merge's Sieve. What it
// finds there is durable no later than the compaction's result.
type Sieves func(View) func() Sieve

// SetSieves has later compactions leave out garbage.
func (db *DB) SetSieves(s Sieves) { db.sieves.Store(&s) }

// sievesOf returns a maker of sieves for a tree that is pinned. It makes nil if there are none.
func (db *DB) sievesOf(t *tree) func() Sieve {
	sieves := db.sieves.Load()
	if sieves == nil {
		return func() Sieve { return nil }
	}
	load := sync.OnceValue(func() func() Sieve { return (*sieves)(View{db: db, state: &state{active: buffer.New(0), tree: t}}) })
	return func() Sieve { return load()() }
}

// Sample visits the key and timestamp of about n of the tables' entries in a span, chosen by their bytes. Some may have been cancelled.
func (v View) Sample(within span.Span, n int, visit func(key []byte, ts uint64) error) error {
	var parts []slice
	var total int64
	for i := range v.state.runs {
		for _, part := range clipAll(v.state.runs[i].overlapping(within), within) {
			parts, total = append(parts, part), total+part.bytes
		}
	}
	var breaks pace.Breaks
	for i := 0; i < n && total > 0; i++ {
		at, rest := int64(evenShare(int64(i))*float64(total)), parts
		for ; at >= rest[0].bytes; rest = rest[1:] {
			at -= rest[0].bytes
		}
		start, err := rest[0].file.Offset(rest[0].Start)
		key, ts, readErr := rest[0].file.EntryAt(start + at)
		err = cmp.Or(err, readErr)
		if err == nil && key != nil && rest[0].Contains(key) {
			err = visit(key, ts)
		}
		breaks.Did(32)
		if err != nil {
			return err
		}
	}
	return nil
}

// evenShare returns the ith of some numbers in [0, 1). Multiples of the golden ratio are spread evenly however few they are, and
// fall in step with no pattern of rows.
func evenShare(i int64) float64 {
	_, share := math.Modf(float64(i+1) * math.Phi)
	return share
}
