package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/cockroachkvs"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// hint finds the keys of a cursor's span that may have a wanted version stored in (above, upTo]. It skips
// blocks that have no such timestamp. That also skips the physical deletions in them, so what it finds is
// only a place for the cursor to look.
type hint struct {
	c           *cursor
	span        span.Span
	above, upTo hlc.Timestamp
	// wanted may be nil, for any version.
	wanted func(rows.Entry) bool
	it     *pebble.Iterator
}

// timeFilter passes the blocks that may have a timestamp in (above, upTo].
func timeFilter(above, upTo hlc.Timestamp) pebble.BlockPropertyFilter {
	return cockroachkvs.NewMVCCTimeIntervalFilter(min(above, hlc.Max)+1, min(upTo, hlc.Max))
}

// skip moves the cursor on to the next such key, or to wherever the search is when the page is full.
func (h *hint) skip(full func() bool) {
	c := h.c
	if h.it == nil {
		it, err := c.it.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{
			LowerBound: bound(h.span.Start), UpperBound: bound(h.span.End),
			PointKeyFilters: []pebble.BlockPropertyFilter{timeFilter(h.above, h.upTo)},
		}})
		if c.fail(err); err != nil {
			return
		}
		h.it = it
	}
	// Memtables have no filter, and a block passes for one timestamp, so most entries are still old.
	for found := h.it.SeekGE(c.it.Key()); found; found = h.it.Next() {
		key, ts, err := decodeVersionKey(h.it.Key())
		if c.fail(err); err != nil {
			return
		}
		if c.moves++; h.above < ts && ts <= h.upTo && h.atWanted() || full() {
			c.seek(key, latest)
			return
		}
	}
	c.valid = false
	c.fail(h.it.Error())
}

// atWanted leaves any damage for the cursor to find.
func (h *hint) atWanted() bool {
	if h.wanted == nil {
		return true
	}
	value, err := h.it.ValueAndErr()
	if err != nil {
		return true
	}
	v, err := decodeVersion(h.it.Key(), value)
	return err != nil || h.wanted(v)
}

func (h *hint) close() {
	if h.it != nil {
		h.c.fail(h.it.Close())
	}
}
