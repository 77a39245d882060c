package mvcc

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	defaultPageBytes   = 1 << 20
	defaultPageScanned = 100_000
	// A brief scan stops before it would search for the end of deleted rows.
	briefScanned = fewestDead
	// A scan allocates for fewRows at first, and later for up to manyRows or manyBytes.
	fewRows, manyRows, manyBytes = 8, 256, 32 << 10
)

// rowBytes is about what a row takes in a response.
func rowBytes(key, value []byte) int { return len(key) + len(value) + 16 }

// ScanOptions says what a Scan reads, and how much of it.
type ScanOptions struct {
	At hlc.Timestamp
	// A version above At and at or below UncertainUntil makes the page uncertain.
	UncertainUntil hlc.Timestamp
	Reverse        bool
	// A page ends with the key at which it reaches Limit rows, read or counted, MaxBytes of rows or MaxScanned stored
	// entries visited. Zero means no limit, 1 MiB and 100,000.
	Limit, MaxBytes, MaxScanned int
	Outcomes                    Outcomes
	// Brief makes the scan fail with ErrWouldWait rather than wait for the disk, or read more than a few rows.
	Brief bool
	// KeysOnly leaves out the values.
	KeysOnly bool
	// CountUpTo, if not zero, leaves out the rows, and counts those that were committed at or before it.
	CountUpTo hlc.Timestamp
}

// ScanPage is the live rows of a part of a span. It may have none and still not be the last.
type ScanPage struct {
	Rows []*wire.Row
	// Resume is where the rest of the span starts or, in reverse, ends. It is nil if nothing is left.
	Resume []byte
	// Uncertain, if not zero, is the highest uncertain version met. The page then holds nothing else,
	// and must be read again at that timestamp.
	Uncertain hlc.Timestamp
	// Scanned is about how many entries were read for the page, old versions and deletions included.
	Scanned int
	// Counted is for CountUpTo.
	Counted uint64
}

// Scan reads the first page of s or, in reverse, the last. A page always covers at least one key.
func (e *Engine) Scan(s span.Span, o ScanOptions) (ScanPage, error) {
	o.Limit = cmp.Or(o.Limit, math.MaxInt)
	o.MaxBytes = cmp.Or(o.MaxBytes, defaultPageBytes)
	o.MaxScanned = cmp.Or(o.MaxScanned, defaultPageScanned)
	o.UncertainUntil = max(o.UncertainUntil, o.At)
	if o.Brief {
		o.MaxBytes, o.MaxScanned = min(o.MaxBytes, briefValueBytes), min(o.MaxScanned, briefScanned)
	}
	sc := scanner{ScanOptions: o, c: cursorIn(e.viewFor(o.Outcomes, o.Brief), s, 0)}
	sc.run(&keyWalk{e: e, c: sc.c, span: s, reverse: o.Reverse, sight: sight{o.At, o.Outcomes}, maxMoves: o.MaxScanned})
	if o.Brief && sc.page.Resume != nil && sc.found() < sc.Limit {
		sc.c.fail(ErrWouldWait)
	}
	scanned := sc.c.moves
	if err := sc.c.close(); err != nil {
		return ScanPage{}, err
	}
	if sc.page.Uncertain != 0 {
		return ScanPage{Uncertain: sc.page.Uncertain}, nil
	}
	sc.page.Scanned = scanned
	return sc.page, nil
}

// scanner reads at UncertainUntil. If it sees nothing above At, a read at At sees the same.
type scanner struct {
	ScanOptions
	c     *cursor
	page  ScanPage
	bytes int

	spareRows  []wire.Row
	spareBytes []byte
}

func (s *scanner) found() int { return len(s.page.Rows) + int(s.page.Counted) }

func (s *scanner) full() bool {
	return s.found() >= s.Limit || s.bytes >= s.MaxBytes || s.c.moves >= s.MaxScanned
}

// add takes the key's visible version, where a timestamp of zero stands for none.
func (s *scanner) add(ts hlc.Timestamp, value []byte, deleted bool) {
	if s.KeysOnly {
		value = nil
	}
	switch {
	case ts > s.At:
		s.page.Uncertain = max(s.page.Uncertain, ts)
		s.Limit-- // the row would count at the higher timestamp
	case s.CountUpTo != 0:
		if ts != 0 && !deleted && ts <= s.CountUpTo {
			s.page.Counted++
		}
	case s.Brief && ts != 0 && len(value) > briefValueBytes:
		s.c.fail(ErrWouldWait)
	case ts != 0 && !deleted:
		row := s.newRow(s.c.Key, value)
		row.Timestamp = ts
		s.page.Rows = append(s.page.Rows, row)
		s.bytes += rowBytes(s.c.Key, value)
	}
}

// newRow copies a row. Rows share allocations, which grow with the page.
func (s *scanner) newRow(key, value []byte) *wire.Row {
	n, size := len(key), len(key)+len(value)
	ahead := min(max(len(s.page.Rows), fewRows), manyRows, max(s.Limit-len(s.page.Rows), 1))
	if len(s.spareRows) == 0 {
		s.spareRows, s.page.Rows = make([]wire.Row, ahead), slices.Grow(s.page.Rows, ahead)
	}
	if len(s.spareBytes) < size {
		s.spareBytes = make([]byte, max(size, min(size*ahead, manyBytes)))
	}
	row, both := &s.spareRows[0], s.spareBytes[:size:size]
	s.spareRows, s.spareBytes = s.spareRows[1:], s.spareBytes[size:]
	copy(both[copy(both, key):], value)
	row.Key, row.Value = both[:n:n], both[n:]
	return row
}

func (s *scanner) run(w *keyWalk) {
	c := s.c
	for found := w.first(); found; {
		ts := c.visibleHere(s.UncertainUntil, s.Outcomes)
		s.add(ts, c.Value, c.Deleted)
		if s.Reverse && s.full() {
			c.held = append(c.held[:0], c.key()...)
			if c.step(true) {
				s.page.Resume = bytes.Clone(c.held)
			}
			return
		}
		if found = w.next(); found && !s.Reverse && s.full() {
			s.page.Resume = bytes.Clone(c.key())
			return
		}
	}
}
