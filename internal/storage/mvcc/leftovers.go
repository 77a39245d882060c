package mvcc

import (
	"bytes"
	"math"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Leftovers describes a page of a span in which a decided import had rows.
type Leftovers struct {
	// End is where the page ends.
	End []byte
	// Rows and Bytes measure what ClearImport would remove.
	Rows, Bytes uint64
	// LiveBytes measures the rows that reads see. It is the largest number if a stretch of them was passed over.
	LiveBytes uint64
	// Keys is a block of those rows without their values, for Erase. It is nil if that would not be small.
	Keys []byte
	// Searched is set instead of all the rest if the page's one key has yet to be searched further.
	Searched Searched
}

// Searched says that a key has none of an import's rows from Below on.
type Searched struct {
	Key   []byte
	Below hlc.Timestamp
}

// LeftoverOptions says whose rows to find, and how much to read for one page.
type LeftoverOptions struct {
	Import uint64
	// The rows are stored above StoredAbove, so where they are far apart, what lies between need not be read.
	StoredAbove hlc.Timestamp
	Outcomes    Outcomes
	MaxScanned  int
	// OnlyAbove skips all that is stored at or below StoredAbove, and so leaves the live rows unmeasured.
	OnlyAbove bool
	// Searched is that of an earlier page, if any.
	Searched Searched
}

// Leftovers reads the first page of s, which has about MaxScanned versions, or else one key. Among live rows, it also
// ends while erasing it is still a small change.
func (e *Engine) Leftovers(s span.Span, o LeftoverOptions) (Leftovers, error) {
	const farShare, thinShare = 128, 16
	left, passed, lastRow := Leftovers{End: s.End}, false, 0
	var above hlc.Timestamp
	if o.OnlyAbove {
		above, passed = o.StoredAbove, true
	}
	c := e.cursorAbove(s, above)
	// Rows that will be dropped with their run need no list.
	separate := o.Outcomes.hidesAll(o.Import) && c.view.Separates(c.bounds, o.Import)
	listing := !separate
	full := func() bool { return c.moves >= o.MaxScanned }
	c.first()
	for first := true; c.valid; first = false {
		shown, before := false, left
		for c.hold(); c.onHeld() && !full(); c.next() {
			if o.wants(&c.Entry) {
				lastRow = c.moves
				left.add(&c.Entry, listing)
			} else if !shown && !o.Outcomes.hides(&c.Entry) {
				if shown = true; !c.Deleted {
					left.LiveBytes += uint64(rowBytes(c.Key, c.Value))
				}
			}
		}
		if c.onHeld() {
			if left = before; first {
				left = o.searchKey(c)
			} else {
				left.End = bytes.Clone(c.held)
			}
			break
		}
		listFull := len(left.Keys) >= e.SmallBytes()
		if listFull && left.LiveBytes == 0 && !o.OnlyAbove {
			left.Keys, listing, listFull = nil, false, false
		}
		// Without a list, the last release's ClearImport would have to read all that is passed over.
		thin := c.moves-min(lastRow, thinShare*int(left.Rows)) > o.MaxScanned/farShare
		worthPassing := listing && !listFull && thin || separate && c.moves > o.MaxScanned/farShare
		if c.valid && !passed && worthPassing && left.LiveBytes > left.Bytes {
			c.narrow(o.StoredAbove)
			passed = true
		}
		if c.valid && (listFull || full()) {
			left.End = bytes.Clone(c.Key)
			break
		}
	}
	if passed {
		left.LiveBytes = math.MaxUint64
	}
	return left, c.close()
}

// narrow makes a cursor that has just reached a key go on as one of cursorAbove.
func (c *cursor) narrow(above hlc.Timestamp) {
	c.hold()
	c.fail(c.it.Close())
	c.it = c.view.Scan(c.bounds, above)
	c.seek(c.held, latest)
}

func (o *LeftoverOptions) wants(v *rows.Entry) bool {
	return v.Import == o.Import && o.Outcomes.hides(v)
}

func (l *Leftovers) add(row *rows.Entry, listing bool) {
	if l.Rows, l.Bytes = l.Rows+1, l.Bytes+uint64(rowBytes(row.Key, row.Value)); listing {
		l.Keys = rows.Append(l.Keys, rows.Entry{Key: row.Key, Timestamp: row.Timestamp})
	}
}

// searchKey makes a page of the held key alone, whose history is too long to read whole.
func (o *LeftoverOptions) searchKey(c *cursor) Leftovers {
	key, from := bytes.Clone(c.held), latest
	if bytes.Equal(key, o.Searched.Key) {
		from = o.Searched.Below - 1
	}
	left := Leftovers{End: span.Next(key)}
	c.seek(key, latest)
	if c.findVisible(latest, o.Outcomes) != 0 && !c.Deleted {
		left.LiveBytes = uint64(rowBytes(c.Key, c.Value))
	}
	// Most rows stay where they were first stored.
	c.seek(key, o.StoredAbove+1)
	if !c.onHeld() || !o.wants(&c.Entry) {
		c.seek(key, from)
	}
	for limit := c.moves + o.MaxScanned; c.onHeld() && c.Timestamp > o.StoredAbove; c.next() {
		if o.wants(&c.Entry) {
			left.add(&c.Entry, true)
			break
		} else if c.moves >= limit {
			return Leftovers{Searched: Searched{key, c.Timestamp}}
		}
	}
	return left
}
