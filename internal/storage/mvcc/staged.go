package mvcc

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

var probeCountedWhole = probe.New("import_table_counted_unread")

// CountStaged counts the rows that an import has stored at a position, without reading them, if s starts with a table of
// those alone. It returns where that part of s ends, or nil if there is none.
func (e *Engine) CountStaged(s span.Span, importID uint64, position hlc.Timestamp) (count uint64, end []byte, err error) {
	c := e.spanCursor(s)
	c.first()
	if !c.valid || c.Import != importID {
		return 0, nil, c.close()
	}
	info, end, err := c.view.Alone(c.bounds)
	err = cmp.Or(c.close(), diskError("counting an import's rows", err))
	if err != nil || end == nil || info.Oldest != position || info.Newest != position || info.Erasures > 0 {
		return 0, nil, err
	}
	probeCountedWhole.Hit()
	return uint64(info.Entries), end[1:], nil
}

// CountRows counts the import's rows in the first page of s, and returns where that ends. It reads nothing that is older than they are.
func (e *Engine) CountRows(s span.Span, u Undecided, maxScanned int, breaks *pace.Breaks) (count uint64, end []byte, err error) {
	c := e.cursorAbove(s, max(u.Positions[len(u.Positions)-1], 1)-1)
	for c.first(); c.valid; breaks.Did(1) {
		c.hold()
		if c.findRow(u) {
			count++
		}
		c.leaveHeld()
		if c.valid && c.moves >= maxScanned {
			s.End = bytes.Clone(c.Key)
			break
		}
	}
	return count, s.End, c.close()
}
