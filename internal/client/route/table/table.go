// Package table says which range holds each key, where its replicas are, and who holds its lease.
//
// A table gives each key the newest route that it has heard of: the higher generation wins and, within a range,
// the higher term. So news may come in any order and any number of times, and tables that have heard the same
// agree. A route that a newer one overlaps keeps the rest of its keys, since a split's halves start on the same stores.
//
// Routes lie encoded in pages with few pointers, about 100 bytes each, and are decoded when asked for.
// Readers take no lock. A lease move changes one word, and any other change replaces a page.
package table

import (
	"bytes"
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// limit lies above every key.
var limit = []byte{0xff}

// Table is safe for concurrent use. The routes that it returns are shared, and must not be changed.
type Table struct {
	pages atomic.Pointer[pages]
	// mu is held for each change. Those that do more than move leases count as reshaped too.
	mu            sync.Mutex
	any, reshaped changes
}

// New returns a table that knows no route.
func New() *Table {
	t := &Table{}
	t.pages.Store(&pages{newPage([]entry{{end: limit}})})
	return t
}

// pages tile the keys below limit.
type pages []*page

// search returns the page that holds key or, in reverse, the keys just below it.
func (ps pages) search(key []byte, reverse bool) int {
	return max(sort.Search(len(ps), func(i int) bool { return after(ps[i].start, key, reverse) })-1, 0)
}

func after(start, key []byte, orAt bool) bool {
	order := bytes.Compare(start, key)
	return order > 0 || orAt && order == 0
}

// Find returns the route for key or, in reverse, for the keys just below it, or else nil.
func (t *Table) Find(key []byte, reverse bool) *wire.Route { return t.Hint(key, reverse).Route() }

// Hint is Find for a caller that seldom needs more than the holder. It allocates nothing.
func (t *Table) Hint(key []byte, reverse bool) Hint {
	if after(key, limit, !reverse) {
		return Hint{}
	}
	ps := *t.pages.Load()
	p := ps[ps.search(key, reverse)]
	return p.hint(p.search(key, reverse))
}

// GapEnd returns the first key after key that has a route, or else end.
func (t *Table) GapEnd(key, end []byte) []byte {
	for p, i := range t.pages.Load().overlapping(key, end) {
		if p.rows[i].id != 0 && after(p.key(i), key, false) {
			return p.key(i)
		}
	}
	return end
}

// Learn takes in routes from those who should know, such as their replicas. It keeps none of them.
func (t *Table) Learn(routes ...*wire.Route) { t.learn(routes, firstHand) }

// Overhear is Learn for routes that may be old. They never put one holder in place of another of the same term.
func (t *Table) Overhear(routes ...*wire.Route) { t.learn(routes, hearsay) }

func (t *Table) learn(routes []*wire.Route, trusted trust) {
	var run []entry
	for _, route := range routes {
		d := route.GetRange()
		if d.GetId() == 0 || d.Span().Empty() || after(d.End, limit, false) {
			continue
		}
		if n := len(run); n > 0 && after(run[n-1].end, d.Start, false) {
			t.merge(run, trusted)
			run = run[:0]
		}
		run = append(run, entry{start: d.Start, end: d.End, id: d.Id, generation: d.Generation, lease: leaseOf(route.Holder, route.Term), described: d})
	}
	t.merge(run, trusted)
}

// Move takes in lease moves.
func (t *Table) Move(moves []*wire.Move) {
	t.mu.Lock()
	defer t.mu.Unlock()
	ps, change := *t.pages.Load(), t.begin(firstHand)
	for _, m := range moves {
		p := ps[ps.search(m.Start, false)]
		if i := p.search(m.Start, false); m.Range != 0 && p.rows[i].id == m.Range {
			change.setLease(p, i, leaseOf(m.Holder, m.Term))
		}
	}
	t.end(change)
}

// Sequence returns the number of the last change.
func (t *Table) Sequence() uint64 { return t.any.last.Load() }

// Await returns once there has been a change after since, or at the latest after patience. If reshaped is set,
// lease moves do not count.
func (t *Table) Await(ctx context.Context, since uint64, reshaped bool, patience time.Duration) {
	s := &t.any
	if reshaped {
		s = &t.reshaped
	}
	t.mu.Lock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	next, due := s.next, s.last.Load() > since
	t.mu.Unlock()
	if due {
		return
	}
	select {
	case <-next:
	case <-time.After(patience):
	case <-ctx.Done():
	}
}

// changes tells of one kind of change.
type changes struct {
	// last is set once the change can be read.
	last atomic.Uint64
	next chan struct{} // closed at the next one; nil while nobody waits
}

func (c *changes) note(sequence uint64) {
	c.last.Store(sequence)
	if c.next != nil {
		close(c.next)
		c.next = nil
	}
}
