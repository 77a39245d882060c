package table

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
)

// pageRoutes is the most that a page holds.
const pageRoutes = 128

// lease is a term and a holder in one word. Terms past its room all count as the same.
type lease uint64

func leaseOf(holder wire.StoreID, term uint64) lease {
	return lease(min(term, math.MaxUint32)<<32 | uint64(holder))
}

func (l lease) holder() wire.StoreID { return wire.StoreID(l) }
func (l lease) term() uint64         { return uint64(l >> 32) }

// trust is how news counts against what a table has.
type trust int

const (
	// hearsay never puts one holder in place of another of the same term, or tables would pass their views round for ever.
	hearsay trust = iota
	firstHand
	// overriding counts even if it is older.
	overriding
)

// or returns the newer of a known lease and one that was heard of.
func (l lease) or(heard lease, t trust) lease {
	if t == overriding || heard.term() > l.term() || heard.term() == l.term() && heard.holder() != 0 && (t == firstHand || l.holder() == 0) {
		return heard
	}
	return l
}

// entry is a route on its way into a page or out of one. If its id is zero, the keys have no route.
type entry struct {
	start, end     []byte
	id, generation uint64
	lease          lease
	sequence       uint64
	// The rest of the descriptor is either encoded or described.
	encoded   []byte
	described *wire.Descriptor
}

// page holds consecutive entries. Only their leases change.
type page struct {
	start, end []byte
	data       []byte
	rows       []row
	// The rows' keys all start with the same shared bytes, and heads has the next eight of each. A search of those
	// reads a third as many cache lines as one of the keys.
	shared   int
	heads    []uint64
	decoded  [keptRoutes]atomic.Pointer[decodedRoute]
	sequence atomic.Uint64 // the highest of its rows'
}

type row struct {
	// The row's start key, and then the rest of its descriptor, lie between these places in the page's data.
	from, middle, to uint32
	id, generation   uint64
	lease, sequence  atomic.Uint64
}

func newPage(entries []entry) *page {
	size := len(entries[len(entries)-1].end)
	for i := range entries {
		e := &entries[i]
		if d := e.described; d != nil {
			e.encoded, _ = (&wire.Descriptor{Replicas: d.Replicas, NextSerial: d.NextSerial, Pinned: d.Pinned}).MarshalVT() // cannot fail
		}
		size += len(e.start) + len(e.encoded)
	}
	p := &page{data: make([]byte, 0, size), rows: make([]row, len(entries)), heads: make([]uint64, len(entries))}
	first, last := entries[0].start, entries[len(entries)-1].start
	for p.shared < len(first) && first[p.shared] == last[p.shared] {
		p.shared++
	}
	var highest uint64
	for i, e := range entries {
		r := &p.rows[i]
		r.id, r.generation, r.from, r.middle = e.id, e.generation, uint32(len(p.data)), uint32(len(p.data)+len(e.start))
		p.data = append(append(p.data, e.start...), e.encoded...)
		r.to, p.heads[i] = uint32(len(p.data)), head(e.start[p.shared:])
		r.lease.Store(uint64(e.lease))
		r.sequence.Store(e.sequence)
		highest = max(highest, e.sequence)
	}
	p.start, p.end = p.key(0), slices.Clip(append(p.data[len(p.data):], entries[len(entries)-1].end...))
	p.sequence.Store(highest)
	return p
}

// key returns where row i starts, which for one past the last is the page's end.
func (p *page) key(i int) []byte {
	if i == len(p.rows) {
		return p.end
	}
	r := &p.rows[i]
	return p.data[r.from:r.middle:r.middle]
}

func head(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

func (p *page) search(key []byte, reverse bool) int {
	rest, shares := bytes.CutPrefix(key, p.start[:p.shared])
	own := head(rest)
	return max(sort.Search(len(p.heads), func(i int) bool {
		if shares && p.heads[i] != own {
			return p.heads[i] > own
		}
		return after(p.key(i), key, reverse)
	})-1, 0)
}

func (p *page) entry(i int) entry {
	r := &p.rows[i]
	return entry{
		start: p.key(i), end: p.key(i + 1), id: r.id, generation: r.generation,
		lease: lease(r.lease.Load()), sequence: r.sequence.Load(), encoded: p.data[r.middle:r.to],
	}
}

// overlapping yields the rows that hold any of the keys from start up to end. It is quickest if they begin in the first page.
func (ps pages) overlapping(start, end []byte) iter.Seq2[*page, int] {
	return func(yield func(*page, int) bool) {
		first := 0
		if after(start, ps[0].end, true) {
			first = ps.search(start, false)
		}
		i := ps[first].search(start, false)
		for _, p := range ps[first:] {
			for ; i < len(p.rows); i++ {
				if after(p.key(i), end, true) || !yield(p, i) {
					return
				}
			}
			i = 0
		}
	}
}
