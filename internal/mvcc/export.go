package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/cockroachkvs"

	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/rows"
	"github.com/tallowmere/waybill/internal/span"
)

var exportStoppedMidKey = probe.New("export_stopped_mid_key")

// ExportOptions says which versions an Export reads, and how many of them.
type ExportOptions struct {
	// The versions in (Start, End] are exported, deletions and marked ones included.
	Start, End hlc.Timestamp
	// Below is the last page's ResumeBelow. If it is not zero, the page covers only the rest of the
	// one key at the span's start.
	Below hlc.Timestamp
	// Introduce adds what a read at Start could need (B6): each key's versions from there down to the
	// first unmarked one, which is left out if it is a deletion.
	Introduce bool
	// A page ends with the version at which it reaches MaxBytes, or MaxScanned stored entries
	// visited, if not earlier. Zero means 1 MiB and 100,000.
	MaxBytes, MaxScanned int
}

// ExportPage is the versions of a part of a span. It may have none and still not be the last.
type ExportPage struct {
	// Block is packed by package rows, by key and then from newest to oldest. Marked versions have
	// their ingest timestamps.
	Block []byte
	// Resume is where the rest of the span starts. It is nil if nothing is left.
	Resume []byte
	// ResumeBelow, if not zero, says that only the versions of Resume below it are left of that key.
	ResumeBelow hlc.Timestamp
}

// Export reads the first page of s (B2). Every page moves the cursor on. It stops within a key only
// if that key alone fills it.
func (e *Engine) Export(s span.Span, o ExportOptions) (ExportPage, error) {
	o.MaxBytes = cmp.Or(o.MaxBytes, defaultPageBytes)
	o.MaxScanned = cmp.Or(o.MaxScanned, defaultPageScanned)
	x := exporter{ExportOptions: o, span: s}
	if o.Below != 0 {
		x.span = s.Intersect(span.Key(s.Start))
	}
	x.c = e.spanCursor(x.span)
	x.run()
	if x.hint != nil {
		x.c.fail(x.hint.Close())
	}
	if err := x.c.close(); err != nil {
		return ExportPage{}, err
	}
	if x.page.Resume == nil && !x.span.Equal(s) {
		x.page.Resume = x.span.End
	}
	return x.page, nil
}

type exporter struct {
	ExportOptions
	span span.Span
	c    *cursor
	// hint skips blocks that have no timestamp in the window. That also skips the physical deletions
	// in them, so what it finds is only a place for c to look.
	hint *pebble.Iterator
	page ExportPage
}

func (x *exporter) full() bool {
	return len(x.page.Block) >= x.MaxBytes || x.c.moves >= x.MaxScanned
}

func (x *exporter) run() {
	c := x.c
	// A Below of zero wraps round to no limit.
	c.seek(x.span.Start, min(x.End, x.Below-1))
	for done, unchanged := 0, 0; c.valid; done++ {
		if done > 0 && x.full() {
			x.page.Resume = bytes.Clone(c.Key)
			return
		}
		c.hold()
		before := len(x.page.Block)
		if !x.exportHeld() {
			x.page.Resume = bytes.Clone(c.held)
			if done > 0 {
				x.page.Block = x.page.Block[:before]
			} else {
				exportStoppedMidKey.Hit()
				x.page.ResumeBelow = c.Timestamp + 1
			}
			return
		}
		c.leaveHeld()
		if unchanged++; len(x.page.Block) > before {
			unchanged = 0
		}
		if unchanged == stepsBeforeSeek && c.valid && !x.Introduce {
			unchanged = 0
			x.skipUnchanged()
		}
	}
}

// exportHeld adds the held key's versions. If the page fills up first, it returns false with the
// cursor at the next one to add.
func (x *exporter) exportHeld() (finished bool) {
	c := x.c
	c.descend(x.End)
	for added := 0; c.onHeld(); added++ {
		old := c.Timestamp <= x.Start
		settles := old && c.Import == 0
		if old && !x.Introduce || settles && c.Deleted {
			break
		}
		if added > 0 && x.full() {
			return false
		}
		x.add(c.Entry)
		if settles {
			break
		}
		c.next()
	}
	return true
}

// add grows the block in a few large steps, since append alone would allocate five times the page.
func (x *exporter) add(v rows.Entry) {
	block, size := x.page.Block, rowBytes(v.Key, v.Value)+16
	if cap(block)-len(block) < size {
		block = slices.Grow(block, size+max(min(7*len(block), x.MaxBytes-len(block)), 0))
	}
	x.page.Block = rows.Append(block, v)
}

// skipUnchanged moves the cursor to the next key that may have a version in the window.
func (x *exporter) skipUnchanged() {
	c := x.c
	if x.hint == nil {
		filter := cockroachkvs.NewMVCCTimeIntervalFilter(min(x.Start, hlc.Max)+1, min(x.End, hlc.Max))
		hint, err := c.it.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{
			LowerBound: bound(x.span.Start), UpperBound: bound(x.span.End),
			PointKeyFilters: []pebble.BlockPropertyFilter{filter},
		}})
		if c.fail(err); err != nil {
			return
		}
		x.hint = hint
	}
	// Memtables have no filter, and a block passes for one timestamp, so most entries are still old.
	for found := x.hint.SeekGE(c.it.Key()); found; found = x.hint.Next() {
		key, ts, err := decodeVersionKey(x.hint.Key())
		if c.fail(err); err != nil {
			return
		}
		if c.moves++; x.Start < ts && ts <= x.End || x.full() {
			c.seek(key, latest)
			return
		}
	}
	c.valid = false
	c.fail(x.hint.Error())
}
