package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

// hint finds the keys of a cursor's span that have a wanted version stored in (above, upTo]. It skips
// blocks that have no timestamp above that.
type hint struct {
	c           *cursor
	above, upTo hlc.Timestamp
	// wanted may be nil, for any version.
	wanted func(rows.Entry) bool
	it     *lsm.Iterator
}

// skip moves the cursor on to the next such key, or to wherever the search is when the page is full.
func (h *hint) skip(full func() bool) {
	c := h.c
	if h.it == nil {
		h.it = c.view.Scan(c.bounds, h.above)
	}
	for found := h.it.SeekGE(c.it.Key()); found; found = h.it.Next() {
		if c.moves++; h.hasWanted(full) || full() {
			if !bytes.Equal(h.it.Key(), c.it.Key()) {
				c.seek(h.it.Key()[1:], latest)
			}
			return
		}
	}
	c.valid = false
}

// hasWanted leaves any damage for the cursor to find.
func (h *hint) hasWanted(full func() bool) bool {
	var v rows.Entry
	for stored := h.it.Version(h.upTo); stored != nil; stored = h.it.Version(v.Timestamp - 1) {
		if decodeVersion(&v, stored) != nil || h.wanted == nil || h.wanted(v) || full() {
			return true
		}
		h.c.moves++
	}
	return false
}

func (h *hint) close() {
	if h.it != nil {
		h.c.fail(h.it.Close())
	}
}
