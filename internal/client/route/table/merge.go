package table

import (
	"bytes"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
)

var spareEntries = sync.Pool{New: func() any { return new([]entry) }}

// borrow returns room for entries, which would otherwise be most of the garbage that a merge makes.
func borrow(size int) (entries []entry, giveBack func()) {
	spare := spareEntries.Get().(*[]entry)
	*spare = slices.Grow((*spare)[:0], size)[:size]
	return (*spare)[:0], func() {
		clear(*spare)
		spareEntries.Put(spare)
	}
}

// change is one edit of a table, under its lock.
type change struct {
	sequence        uint64
	trusted         trust
	moved, reshaped bool
}

func (t *Table) begin(trusted trust) *change {
	return &change{sequence: t.Sequence() + 1, trusted: trusted}
}

func (t *Table) end(c *change) {
	if c.moved || c.reshaped {
		t.any.note(c.sequence)
	}
	if c.reshaped {
		t.reshaped.note(c.sequence)
	}
}

func (c *change) setLease(p *page, i int, heard lease) {
	r := &p.rows[i]
	if known := lease(r.lease.Load()); known.or(heard, c.trusted) != known {
		r.lease.Store(uint64(heard))
		r.sequence.Store(c.sequence)
		p.sequence.Store(c.sequence)
		c.moved = true
	}
}

// prefers reports whether news takes the place of a route with the given ID and generation.
func (c *change) prefers(news *entry, id, generation uint64) bool {
	return id == 0 || generation < news.generation || c.trusted == overriding
}

// merge takes in routes that are in key order and do not overlap. It overwrites the slice.
func (t *Table) merge(news []entry, trusted trust) {
	if len(news) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	ps, c := *t.pages.Load(), t.begin(trusted)
	newer := news[:0]
	rest := ps
	for _, e := range news {
		if after(e.start, rest[0].end, true) {
			rest = rest[rest.search(e.start, false):]
		}
		wins := false
		for p, i := range rest.overlapping(e.start, e.end) {
			r := &p.rows[i]
			wins = wins || c.prefers(&e, r.id, r.generation)
			if r.id == e.id && wire.SameEra(r.generation, e.generation) {
				c.setLease(p, i, e.lease)
				e.lease = lease(r.lease.Load())
			}
		}
		if e.sequence = c.sequence; wins {
			newer = append(newer, e)
		}
	}
	if c.reshaped = len(newer) > 0; c.reshaped {
		t.pages.Store(new(c.apply(ps, newer)))
	}
	t.end(c)
}

// apply returns the pages with those replaced that the news touches.
func (c *change) apply(ps pages, news []entry) pages {
	next := make(pages, 0, len(ps)+len(news)/pageRoutes+1)
	merged, giveBack := borrow(len(news) + 2*pageRoutes)
	defer giveBack()
	for len(news) > 0 {
		// A route must not be cut at a page's end, so pages that one spans are rebuilt together.
		first := ps.search(news[0].start, false)
		last, n := first, 0
		for ; n < len(news) && after(ps[last].end, news[n].start, false); n++ {
			last = ps.search(news[n].end, true)
		}
		merged = c.overlay(merged[:0], ps[first:last+1], news[:n])
		next = append(next, ps[:first]...)
		count := (len(merged) + pageRoutes - 1) / pageRoutes
		for entries := range slices.Chunk(merged, (len(merged)+count-1)/count) {
			next = append(next, newPage(entries))
		}
		ps, news = ps[last+1:], news[n:]
	}
	return append(next, ps...)
}

// overlay appends the pages' entries, with the news in place of each piece that it is newer than.
func (c *change) overlay(merged []entry, ps pages, news []entry) []entry {
	for _, p := range ps {
		// The rows below untouched end before the next news starts.
		for i, untouched := 0, 0; i < len(p.rows); i++ {
			old := p.entry(i)
			if i < untouched {
				merged = append(merged, old)
				continue
			}
			for at := old.start; after(old.end, at, false); {
				for len(news) > 0 && after(at, news[0].end, true) {
					news = news[1:]
				}
				piece, end := old, old.end
				if len(news) > 0 && after(news[0].start, at, false) {
					end = lesser(end, news[0].start)
				} else if len(news) > 0 {
					if end = lesser(end, news[0].end); c.prefers(&news[0], old.id, old.generation) {
						piece = news[0]
					}
				}
				piece.start, piece.end, at = at, end, end
				merged = appendPiece(merged, piece)
			}
			if untouched = len(p.rows); len(news) > 0 {
				untouched = p.search(news[0].start, false)
			}
		}
	}
	return merged
}

func lesser(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

// appendPiece joins the pieces of one route.
func appendPiece(merged []entry, piece entry) []entry {
	if n := len(merged); n > 0 && merged[n-1].id == piece.id && merged[n-1].generation == piece.generation {
		last := &merged[n-1]
		last.end, last.lease, last.sequence = piece.end, last.lease.or(piece.lease, hearsay), max(last.sequence, piece.sequence)
		return merged
	}
	return append(merged, piece)
}
