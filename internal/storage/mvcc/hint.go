package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/storage/lsm"
)

// hint finds the keys of a cursor's span that have a version stored above a timestamp. It skips blocks that have none.
type hint struct {
	c     *cursor
	above hlc.Timestamp
	it    *lsm.Iterator
}

// skip moves the cursor on to the next such key, or to wherever the search is when the page is full.
func (h *hint) skip(full func() bool) {
	c := h.c
	if h.it == nil {
		h.it = c.view.Scan(c.bounds, h.above)
	}
	for found := h.it.SeekGE(c.it.Key()); found; found = h.it.Next() {
		c.moves++
		if h.it.Version(latest) != nil || full() {
			if !bytes.Equal(h.it.Key(), c.it.Key()) {
				c.seek(h.it.Key()[1:], latest)
			}
			return
		}
	}
	c.valid = false
}

func (h *hint) close() {
	if h.it != nil {
		h.c.fail(h.it.Close())
	}
}
