package mvcc

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Outcomes returns an import's commit timestamp, or zero if its rows are invisible. Nil stands for
// a function that always returns zero.
type Outcomes func(importID uint64) hlc.Timestamp

// visible returns the timestamp at which a read at `at` sees v, or zero if it does not.
func (o Outcomes) visible(v *rows.Entry, at hlc.Timestamp) hlc.Timestamp {
	ts := v.Timestamp
	if ts > at {
		return 0
	}
	if v.Committed > at {
		return 0
	} else if v.Committed != 0 {
		return v.Committed
	}
	if v.Import != 0 {
		if o == nil || v.Dormant() {
			return 0
		}
		if ts = o(v.Import); ts > at {
			return 0
		}
	}
	return ts
}

// hides reports whether v is an import's row that no read sees as things stand.
func (o Outcomes) hides(v *rows.Entry) bool { return o.visible(v, latest) == 0 }

// hidesAll reports whether no row of an import shows, unless it is settled.
func (o Outcomes) hidesAll(importID uint64) bool { return o == nil || o(importID) == 0 }

// cursor walks one consistent state of the versions, by key and then from newest to oldest.
// An error looks like the end of the data until close returns it.
type cursor struct {
	view lsm.View
	it   *lsm.Iterator
	// bounds holds the stored keys of the cursor's span.
	bounds span.Span
	// oneKey makes the data end with the key that the cursor was made for.
	oneKey bool

	// valid is whether the cursor is at a version. That version points into stored, and lasts until the next move.
	valid  bool
	stored entry.Entry
	rows.Entry
	// moves counts steps and seeks, which is the work that a page is charged for.
	moves int
	err   error

	// held is a copy of the key whose versions are being walked.
	held   []byte
	target []byte
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

func (e *Engine) spanCursor(s span.Span) *cursor { return e.cursorAbove(s, 0) }

// cursorAbove returns a cursor that has only the versions stored above a timestamp, and costs little more than they do.
func (e *Engine) cursorAbove(s span.Span, above hlc.Timestamp) *cursor {
	return cursorIn(e.db.Pin(), s, above)
}

// cursorIn is cursorAbove in a view, which the cursor closes.
func cursorIn(view lsm.View, s span.Span, above hlc.Timestamp) *cursor {
	c := cursors.Get().(*cursor)
	c.bounds = span.Span{Start: appendVersionKey(c.bounds.Start[:0], s.Start), End: appendVersionKey(c.bounds.End[:0], s.End)}
	c.view = view
	c.it = c.view.Scan(c.bounds, above)
	return c
}

// keyCursor returns a cursor that is at key's newest version at or below ts. It cannot seek, and closes the view.
func keyCursor(view lsm.View, key []byte, ts hlc.Timestamp) *cursor {
	c := cursors.Get().(*cursor)
	c.oneKey, c.target = true, appendVersionKey(c.target[:0], key)
	c.view = view
	c.it = c.view.Find(c.target, true)
	c.version(ts)
	return c
}

// close returns the first error that the cursor met. What was read counts only if there is none.
func (c *cursor) close() error {
	err := cmp.Or(c.it.Close(), c.err)
	c.view.Close()
	*c = cursor{bounds: c.bounds, held: c.held, target: c.target}
	cursors.Put(c)
	return diskError("reading the store", err)
}

// fail ends the walk with err, unless that is nil.
func (c *cursor) fail(err error) {
	if err != nil {
		c.err, c.valid = cmp.Or(c.err, err), false
	}
}

// key returns the key that the iterator is at, even if that has no version.
func (c *cursor) key() []byte { return c.it.Key()[1:] }

// version moves to the newest version at or below ts of the iterator's key, if it has one.
func (c *cursor) version(ts hlc.Timestamp) bool {
	if c.valid = false; c.err != nil {
		return false
	}
	if c.stored = c.it.Version(ts); c.stored != nil {
		c.valid = true
		c.fail(decodeVersion(&c.Entry, c.stored))
	}
	return c.valid
}

// arrive moves to the newest version of the key that the iterator has found, or of the first after it that has one.
func (c *cursor) arrive(found bool) bool {
	c.moves++
	for c.valid = false; found && !c.version(latest); {
		found = c.err == nil && c.it.Next()
	}
	return c.valid
}

// down moves to the key's newest version at or below ts or, if there is none, to the next key.
func (c *cursor) down(ts hlc.Timestamp) bool {
	if c.version(ts) {
		c.moves++
		return true
	}
	return c.arrive(!c.oneKey && c.it.Next())
}

func (c *cursor) first() bool { return c.seek(nil, latest) }
func (c *cursor) next()       { c.down(c.Timestamp - 1) }

// seek moves to key's newest version at or below ts or, if there is none, to the next key.
func (c *cursor) seek(key []byte, ts hlc.Timestamp) bool {
	c.target = appendVersionKey(c.target[:0], key)
	found := c.it.SeekGE(c.target)
	if found && bytes.Equal(c.it.Key(), c.target) {
		return c.down(ts)
	}
	return c.arrive(found)
}

// seekBefore moves to the newest version of the last key before key. Only a seek may follow.
func (c *cursor) seekBefore(key []byte) bool {
	c.target, c.valid = appendVersionKey(c.target[:0], key), false
	for found := c.it.SeekLT(c.target); found && !c.version(latest); {
		found = c.err == nil && c.it.Prev()
	}
	return c.valid
}

// hold makes the current key the held one.
func (c *cursor) hold() { c.held = append(c.held[:0], c.Key...) }

// onHeld reports whether the cursor is at a version of the held key.
func (c *cursor) onHeld() bool { return c.valid && bytes.Equal(c.Key, c.held) }

// leaveHeld moves on to the next key, unless the cursor is there already.
func (c *cursor) leaveHeld() {
	if c.onHeld() {
		c.arrive(c.it.Next())
	}
}

// descend moves past the held key's versions above ts.
func (c *cursor) descend(ts hlc.Timestamp) {
	if c.onHeld() && c.Timestamp > ts {
		c.down(ts)
	}
}

// findVisible moves on to the version of the held key that a read at `at` sees, and returns the
// timestamp at which it sees it. If there is none, it returns zero with the cursor past the key.
func (c *cursor) findVisible(at hlc.Timestamp, outcomes Outcomes) hlc.Timestamp {
	if !c.onHeld() {
		return 0
	}
	ts := c.visibleHere(at, outcomes)
	if ts == 0 {
		c.arrive(!c.oneKey && c.it.Next())
	}
	return ts
}

// visibleHere is findVisible for the key that the cursor is at, and leaves the iterator at that key.
func (c *cursor) visibleHere(at hlc.Timestamp, outcomes Outcomes) hlc.Timestamp {
	for ; c.valid; c.version(min(at, c.Timestamp-1)) {
		if ts := outcomes.visible(&c.Entry, at); ts != 0 {
			return ts
		}
		c.moves++
	}
	return 0
}
