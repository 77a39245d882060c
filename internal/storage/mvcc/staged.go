package mvcc

import (
	"cmp"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeCountedWhole = probe.New("import_table_counted_unread")

// CountStaged counts the rows that an import has stored at a position, without reading them, if s starts with a table of
// those alone. It returns where that part of s ends, or nil if there is none.
func (e *Engine) CountStaged(s span.Span, importID uint64, position hlc.Timestamp) (count uint64, end []byte, err error) {
	c := e.spanCursor(s)
	if c.first(); !c.valid || c.Import != importID {
		return 0, nil, c.close()
	}
	info, end, err := c.view.Alone(c.bounds)
	if err = cmp.Or(c.close(), diskError("counting an import's rows", err)); err != nil || end == nil || info.Oldest != position || info.Newest != position || info.Erasures > 0 {
		return 0, nil, err
	}
	probeCountedWhole.Hit()
	return uint64(info.Entries), end[1:], nil
}
