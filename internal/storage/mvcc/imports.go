package mvcc

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Undecided says where an import that has no outcome yet keeps its rows. It has at most one for each key.
type Undecided struct {
	Import uint64
	// A row is at one of these positions, which are in falling order, or has only imports' rows above it.
	Positions []hlc.Timestamp
}

// findRow moves from the held key's newest version to the import's row, and reports whether there is one.
// It does not walk the versions in between, of which a busy key has many.
func (c *cursor) findRow(u Undecided) bool {
	for ; c.onHeld() && c.Import != 0; c.next() {
		if c.Import == u.Import {
			return true
		}
	}
	for _, position := range u.Positions {
		c.descend(position)
		if c.onHeld() && c.Import == u.Import {
			return true
		}
	}
	return false
}

// MayHaveRow reports whether the import has a row in s, dormant or not. It says yes if it is still not sure
// after visiting maxScanned entries.
func (e *Engine) MayHaveRow(s span.Span, u Undecided, maxScanned int) (bool, error) {
	c := e.spanCursor(s)
	for c.first(); c.valid; {
		c.hold()
		if c.findRow(u) {
			return true, c.close()
		}
		c.leaveHeld()
		if c.valid && c.moves >= maxScanned {
			return true, c.close()
		}
	}
	return false, c.close()
}

// Contest is an undecided import's row, and the version that reads see under its key.
type Contest struct {
	// Row has its position as its timestamp. Origin is what it was ingested with.
	Row    rows.Entry
	Origin uint64
	// Shown is that version's position, or zero if there is none, and Written its commit timestamp. Live says that it is no deletion.
	Shown, Written hlc.Timestamp
	Live           bool
}

// ContestOptions says which contests to find, and how many of them.
type ContestOptions struct {
	Undecided
	Outcomes Outcomes
	// Keys that have no version stored above this may be left out.
	StoredAbove hlc.Timestamp
	// A page ends with the key at which it reaches MaxBytes of rows or MaxScanned stored entries visited.
	// Zero means 1 MiB and 100,000.
	MaxBytes, MaxScanned int
	Breaks               *pace.Breaks
}

// Contests reads the first page of s. Resume is where the rest starts, or nil if nothing is left.
func (e *Engine) Contests(s span.Span, o ContestOptions) (contests []Contest, resume []byte, err error) {
	c := e.spanCursor(s)
	room, maxScanned := cmp.Or(o.MaxBytes, defaultPageBytes), cmp.Or(o.MaxScanned, defaultPageScanned)
	full := func() bool {
		o.Breaks.Did(1)
		return room <= 0 || c.moves >= maxScanned
	}
	h := hint{c: c, above: o.StoredAbove}
	for c.first(); c.valid; {
		c.hold()
		changed := c.Timestamp > o.StoredAbove
		if changed && c.findRow(o.Undecided) {
			contest := c.contest(o.Outcomes)
			contests, room = append(contests, contest), room-rowBytes(contest.Row.Key, contest.Row.Value)
		}
		c.leaveHeld()
		if !changed && c.valid {
			h.skip(full)
		}
		if c.valid && full() {
			resume = bytes.Clone(c.Key)
			break
		}
	}
	h.close()
	return contests, resume, c.close()
}

// contest describes the held key, whose hidden row the cursor is at.
func (c *cursor) contest(outcomes Outcomes) Contest {
	contest := Contest{Row: c.Entry}
	contest.Row.Key, contest.Row.Value, contest.Row.Author = bytes.Clone(c.Key), cloneValue(c.Value), bytes.Clone(c.Author)
	contest.Origin = originOf(c.stored.Value())
	c.seek(c.held, latest)
	contest.Written = c.findVisible(latest, outcomes)
	if contest.Written != 0 {
		contest.Shown, contest.Live = c.Timestamp, !c.Deleted
	}
	return contest
}

// Erase physically removes the hidden rows that a block names by key and position, atomically with the locals.
func (e *Engine) Erase(block []byte, locals ...Local) error {
	b := e.bulkBatch()
	defer b.recycle()
	for row, err := range rows.All(block) {
		if err != nil {
			return err
		}
		b.eraseVersion(row.Key, row.Timestamp)
	}
	return b.commitBulk(locals)
}

// SmallBytes is the size up to which a block is ingested or erased as an ordinary batch. A larger one may bring on a flush.
func (e *Engine) SmallBytes() int { return max(e.opts.BulkBytes/2, 1) }
