package mvcc

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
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

// stepsBeforeSeek is how many entries are worth stepping over before a seek is cheaper.
const stepsBeforeSeek = 8

// cursor walks one consistent state of the versions, by key and then from newest to oldest.
// An error looks like the end of the data until close returns it.
type cursor struct {
	it *pebble.Iterator
	// oneKey makes seeks use bloom filters, and the data end with the key that was sought.
	oneKey bool

	// valid is whether the cursor is at a version. That version points into Pebble's memory, and
	// lasts until the next move.
	valid bool
	rows.Entry
	// moves counts steps and seeks, which is the work that a page is charged for.
	moves int
	err   error

	// held is a copy of the key whose versions are being walked.
	held    []byte
	target  []byte
	options pebble.IterOptions
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

func (e *Engine) spanCursor(s span.Span, filters ...pebble.BlockPropertyFilter) *cursor {
	c := cursors.Get().(*cursor)
	if s.Empty() {
		s.End = s.Start
	}
	// Pebble copies the bounds.
	c.held, c.target = appendBound(c.held[:0], s.Start), appendBound(c.target[:0], s.End)
	c.options = pebble.IterOptions{LowerBound: c.held, UpperBound: c.target, PointKeyFilters: filters}
	c.it, c.err = e.db.NewIter(&c.options)
	return c
}

func (e *Engine) keyCursor() *cursor {
	c := cursors.Get().(*cursor)
	c.oneKey = true
	c.options = pebble.IterOptions{UseL6Filters: true}
	c.it, c.err = e.db.NewIter(&c.options)
	return c
}

// close returns the first error that the cursor met. What was read counts only if there is none.
func (c *cursor) close() error {
	err := c.err
	if c.it != nil {
		err = cmp.Or(err, c.it.Close())
	}
	*c = cursor{held: c.held, target: c.target}
	cursors.Put(c)
	return diskError("reading the store", err)
}

// fail ends the walk with err, unless that is nil.
func (c *cursor) fail(err error) {
	if err != nil {
		c.err, c.valid = cmp.Or(c.err, err), false
	}
}

// arrive decodes the outcome of a move. Pebble forgets an error at the next seek, so every move is
// checked and none is made after one has failed.
func (c *cursor) arrive(found bool) bool {
	c.moves++
	c.valid = found
	if !found {
		c.fail(c.it.Error())
		return false
	}
	value, err := c.it.ValueAndErr()
	if err == nil {
		c.Entry, err = decodeVersion(c.it.Key(), value)
	}
	c.fail(err)
	return c.valid
}

func (c *cursor) first() bool { return c.err == nil && c.arrive(c.it.First()) }
func (c *cursor) last() bool  { return c.err == nil && c.arrive(c.it.Last()) }
func (c *cursor) next() bool  { return c.err == nil && c.arrive(c.it.Next()) }
func (c *cursor) prev() bool  { return c.err == nil && c.arrive(c.it.Prev()) }

// seek moves to key's newest version at or below ts or, if there is none, to the next key.
func (c *cursor) seek(key []byte, ts hlc.Timestamp) bool {
	c.target = appendVersionKey(c.target[:0], key, ts)
	if c.oneKey {
		return c.err == nil && c.arrive(c.it.SeekPrefixGE(c.target))
	}
	return c.err == nil && c.arrive(c.it.SeekGE(c.target))
}

// seekBefore moves to the oldest version of the last key before key.
func (c *cursor) seekBefore(key []byte) bool {
	c.target = appendBound(c.target[:0], key)
	return c.err == nil && c.arrive(c.it.SeekLT(c.target))
}

// hold makes the current key the held one.
func (c *cursor) hold() { c.held = append(c.held[:0], c.Key...) }

// onHeld reports whether the cursor is at a version of the held key.
func (c *cursor) onHeld() bool { return c.valid && bytes.Equal(c.Key, c.held) }

// leaveHeld moves on to the next key, unless the cursor is there already.
func (c *cursor) leaveHeld() {
	if c.onHeld() {
		c.arrive(c.it.NextPrefix())
	}
}

// descend moves past the held key's versions above ts.
func (c *cursor) descend(ts hlc.Timestamp) {
	if c.onHeld() && c.Timestamp > ts && c.next() && c.onHeld() && c.Timestamp > ts {
		c.seek(c.held, ts)
	}
}

// findVisible moves on to the version of the held key that a read at `at` sees, and returns the
// timestamp at which it sees it. If there is none, it returns zero with the cursor past the key.
func (c *cursor) findVisible(at hlc.Timestamp, outcomes Outcomes) hlc.Timestamp {
	for c.descend(at); c.onHeld(); c.next() {
		if ts := outcomes.visible(&c.Entry, at); ts != 0 {
			return ts
		}
	}
	return 0
}
