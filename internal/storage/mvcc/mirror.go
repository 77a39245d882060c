package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Mirror stores a block's versions under their own timestamps and with no import's tag, atomically with the locals.
func (e *Engine) Mirror(block []byte, locals ...Local) error {
	b := e.bulkBatch()
	defer b.recycle()
	for v, err := range rows.All(block) {
		if err != nil {
			return err
		}
		b.Write(v.Key, v.Timestamp, v.Value, v.Deleted, v.Author)
	}
	return b.commitBulk(locals)
}

// StoredAfter names the first versions in s that are stored above a timestamp, hidden or not, in a block of about maxBytes.
// If there are more, resume is the key to go on at once these are gone. It costs little more than those versions do.
func (e *Engine) StoredAfter(s span.Span, ts hlc.Timestamp, maxBytes int) (names, resume []byte, err error) {
	c := e.cursorAbove(s, ts)
	for c.first(); c.valid && resume == nil; c.next() {
		if len(names) >= maxBytes {
			resume = bytes.Clone(c.Key)
		} else {
			names = rows.Append(names, rows.Entry{Key: c.Key, Timestamp: c.Timestamp})
		}
	}
	return names, resume, c.close()
}

// Rewind is Erase for versions in s that reads of a later time could have seen. No such read may be under way.
func (e *Engine) Rewind(s span.Span, names []byte, locals ...Local) error {
	err := e.Erase(names, locals...)
	e.newest.forget(s)
	e.dead.forget(s)
	return err
}
