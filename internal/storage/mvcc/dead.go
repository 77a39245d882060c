package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	maxDeadSpans = 1024
	// fewestDead is how many keys make a span worth knowing by itself.
	fewestDead = 32
)

// deadSpans remembers where all keys are deleted, so that a scan passes any number of them in one seek. That holds
// wherever the deletions are stored and however new they are. Like the cache of newest versions, it is told of
// each write after the tree shows it and before it returns.
type deadSpans struct {
	// inUse is whether there is any span or search.
	inUse atomic.Bool

	mu sync.RWMutex
	// spans is in key order. None overlaps another.
	spans    []deadSpan
	searches []*deadSearch
	// newest is the latest deletion in any span so far.
	newest hlc.Timestamp
}

// deadSpan has only keys whose newest version is a deletion that was committed at or below since, or that have none.
type deadSpan struct {
	span.Span
	// earliest is the lowest since of the spans that were joined to make this one.
	earliest, since hlc.Timestamp
	// keys is an estimate.
	keys int
}

// deadSearch is a walk that looks for dead keys from one end of a span. Writes cut off the span's other end.
type deadSearch struct {
	unwritten span.Span
	reverse   bool
}

// after returns the index of the first span that ends after key.
func (d *deadSpans) after(key []byte) int {
	return sort.Search(len(d.spans), func(i int) bool { return bytes.Compare(d.spans[i].End, key) > 0 })
}

// around returns a span around key that is known to be dead for reads at `at`, if there is one. It reaches as far
// as it can in one direction.
func (d *deadSpans) around(key []byte, reverse bool, at hlc.Timestamp) (known span.Span, ok bool) {
	if !d.inUse.Load() {
		return known, false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	i := d.after(key)
	if i == len(d.spans) || !d.spans[i].Contains(key) || d.spans[i].since > at {
		return known, false
	}
	known = d.spans[i].Span
	for j := i - 1; reverse && j >= 0 && d.spans[j].since <= at && bytes.Equal(d.spans[j].End, known.Start); j-- {
		known.Start = d.spans[j].Start
	}
	for j := i + 1; !reverse && j < len(d.spans) && d.spans[j].since <= at && bytes.Equal(d.spans[j].Start, known.End); j++ {
		known.End = d.spans[j].End
	}
	return known, true
}

// wrote takes a key that has a new version out of the spans.
func (d *deadSpans) wrote(key []byte) {
	if !d.inUse.Load() {
		return
	}
	d.mu.RLock()
	i := d.after(key)
	affects := i < len(d.spans) && d.spans[i].Contains(key) ||
		slices.ContainsFunc(d.searches, func(s *deadSearch) bool { return s.unwritten.Contains(key) })
	d.mu.RUnlock()
	if affects {
		d.forget(span.Key(key))
	}
}

// forget takes keys out of the spans.
func (d *deadSpans) forget(keys span.Span) {
	keys = span.Span{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.searches {
		if overlaps := s.unwritten.Overlaps(keys); overlaps && s.reverse {
			s.unwritten.Start = keys.End
		} else if overlaps {
			s.unwritten.End = keys.Start
		}
	}
	from := d.after(keys.Start)
	to, rest := from, []deadSpan(nil)
	for ; to < len(d.spans) && d.spans[to].Overlaps(keys); to++ {
		old := d.spans[to]
		parts := span.NewSet(keys).Gaps(old.Span)
		// Halving the estimate bounds the pieces that writing into a span can make of it.
		for _, part := range parts {
			if share := old.keys / len(parts); share >= fewestDead {
				rest = append(rest, deadSpan{part, old.earliest, old.since, share})
			}
		}
	}
	d.spans = slices.Replace(d.spans, from, to, rest...)
	d.tidy()
}

// begin must come before the search pins the state that it reads.
func (d *deadSpans) begin(s span.Span, reverse bool) *deadSearch {
	search := &deadSearch{s, reverse}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.searches = append(d.searches, search)
	d.inUse.Store(true)
	return search
}

// end adds what a search has found, which must not change afterwards.
func (d *deadSpans) end(search *deadSearch, found []deadSpan) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.searches = slices.DeleteFunc(d.searches, func(s *deadSearch) bool { return s == search })
	for _, s := range found {
		s.Span = s.Intersect(search.unwritten)
		s.Start, s.End = bytes.Clone(s.Start), bytes.Clone(s.End)
		d.add(s)
	}
	if len(found) > 0 {
		d.join()
	}
	d.tidy()
}

func (d *deadSpans) add(s deadSpan) {
	var known span.Set
	for _, other := range d.spans[max(d.after(s.Start)-1, 0):] {
		if bytes.Compare(other.Start, s.End) > 0 {
			break
		} else if bytes.Compare(other.End, s.Start) >= 0 {
			known = append(known, other.Span)
		}
	}
	if len(known) == 0 && s.keys < fewestDead {
		return
	}
	gaps := known.Gaps(s.Span)
	for _, gap := range gaps {
		d.spans = slices.Insert(d.spans, d.after(gap.Start), deadSpan{gap, s.since, s.since, s.keys / len(gaps)})
	}
	d.newest = max(d.newest, s.since)
}

// join makes one of spans that touch, once they are older than they are far apart in time. So a queue has few, and a
// read of a moment ago can still use all but the latest.
func (d *deadSpans) join() {
	joined := d.spans[:0]
	for _, s := range d.spans {
		if n := len(joined); n > 0 && bytes.Equal(joined[n-1].End, s.Start) {
			last := &joined[n-1]
			if earliest, since := min(last.earliest, s.earliest), max(last.since, s.since); since-earliest <= d.newest-since {
				last.End, last.earliest, last.since, last.keys = s.End, earliest, since, last.keys+s.keys
				continue
			}
		}
		joined = append(joined, s)
	}
	clear(d.spans[len(joined):])
	d.spans = joined
}

// tidy drops the smallest spans if there are too many.
func (d *deadSpans) tidy() {
	if len(d.spans) > maxDeadSpans {
		slices.SortFunc(d.spans, func(a, b deadSpan) int { return cmp.Compare(b.keys, a.keys) })
		d.spans = slices.Delete(d.spans, maxDeadSpans*3/4, len(d.spans))
		slices.SortFunc(d.spans, func(a, b deadSpan) int { return bytes.Compare(a.Start, b.Start) })
	}
	d.inUse.Store(len(d.spans)+len(d.searches) > 0)
}
