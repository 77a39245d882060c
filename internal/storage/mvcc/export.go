package mvcc

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var exportStoppedMidKey = probe.New("export_stopped_mid_key")

// ExportOptions says which versions an Export reads, and how many of them.
type ExportOptions struct {
	// The versions that appeared in (Start, End] are exported, deletions included. An import's rows appear
	// when it commits, so no link holds a row that an abort could take back (B4).
	Start, End hlc.Timestamp
	Outcomes   Outcomes
	// StoredAbove is a timestamp above which all those versions are stored. The nearer it is to Start, the
	// less is read.
	StoredAbove hlc.Timestamp
	// OnlyWrites says that no import has committed since Start. Unless Introduce is set, that lets the
	// export read nothing but the blocks with timestamps above Start.
	OnlyWrites bool
	// Below is the last page's ResumeBelow. If it is not zero, the page covers only the rest of the
	// one key at the span's start.
	Below hlc.Timestamp
	// Introduce adds the rows that are live at Start (B6).
	Introduce bool
	// Authors keeps the versions' authors.
	Authors bool
	// A page ends with the version at which it reaches MaxBytes, or MaxScanned stored entries
	// visited, if not earlier. Zero means 1 MiB and 100,000.
	MaxBytes, MaxScanned int
}

// ExportPage is the versions of a part of a span. It may have none and still not be the last.
type ExportPage struct {
	// Block is packed by package rows, by key and then from newest to oldest. Tagged versions have
	// their imports' commit timestamps. It may be given to rows.Recycle.
	Block []byte
	// Resume is where the rest of the span starts. It is nil if nothing is left.
	Resume []byte
	// ResumeBelow, if not zero, says that only the versions of Resume below it are left of that key.
	ResumeBelow hlc.Timestamp
	// Scanned is how many stored entries were visited.
	Scanned int
}

// Export reads the first page of s (B2). Every page moves the cursor on. It stops within a key only
// if that key alone fills it.
func (e *Engine) Export(s span.Span, o ExportOptions) (ExportPage, error) {
	o.MaxBytes = cmp.Or(o.MaxBytes, defaultPageBytes)
	o.MaxScanned = cmp.Or(o.MaxScanned, defaultPageScanned)
	o.Outcomes = o.Outcomes.remembering()
	x := exporter{ExportOptions: o, span: s}
	if o.Below != 0 {
		x.span = s.Intersect(span.Key(s.Start))
	}
	x.StoredAbove = min(o.StoredAbove, o.Start)
	switch {
	case o.Introduce:
		x.StoredAbove = 0
	case o.OnlyWrites:
		x.Outcomes, x.StoredAbove = nil, o.Start
	}
	x.c = cursorIn(e.viewFor(x.Outcomes, false), x.span, x.StoredAbove)
	x.run()
	x.page.Scanned = x.c.moves
	if err := x.c.close(); err != nil {
		return ExportPage{}, err
	}
	if x.page.Resume == nil && !x.span.Equal(s) {
		x.page.Resume = x.span.End
	}
	return x.page, nil
}

// remembering returns outcomes that look up an import once for all its rows that follow each other.
func (o Outcomes) remembering() Outcomes {
	if o == nil {
		return nil
	}
	var last uint64
	var committed hlc.Timestamp
	return func(importID uint64) hlc.Timestamp {
		if importID != last {
			last, committed = importID, o(importID)
		}
		return committed
	}
}

type exporter struct {
	ExportOptions
	span span.Span
	c    *cursor
	page ExportPage
}

func (x *exporter) full() bool {
	return len(x.page.Block) >= x.MaxBytes || x.c.moves >= x.MaxScanned
}

func (x *exporter) run() {
	c := x.c
	// A Below of zero wraps round to no limit.
	c.seek(x.span.Start, min(x.End, x.Below-1))
	for done := 0; c.valid; done++ {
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
	}
}

// exportHeld adds the held key's versions. If the page fills up first, it returns false with the
// cursor at the next one to add.
func (x *exporter) exportHeld() (finished bool) {
	c := x.c
	c.descend(x.End)
	for added := 0; c.onHeld(); c.next() {
		v := c.Entry
		if v.Timestamp = x.Outcomes.visible(&v, x.End); v.Timestamp == 0 {
			continue
		}
		old := v.Timestamp <= x.Start
		if old && (!x.Introduce || v.Deleted) {
			break
		}
		if added > 0 && x.full() {
			return false
		}
		x.add(&v)
		added++
		if old {
			break
		}
	}
	return true
}

func (x *exporter) add(v *rows.Entry) {
	v.Attributes &^= rows.DeletesFlag
	if !x.Authors {
		v.Author = nil
	}
	if x.page.Block == nil && x.MaxBytes > rows.SpareBytes/2 {
		x.page.Block = rows.Spare()
	}
	x.page.Block = v.AppendTo(rows.Reserve(x.page.Block, len(v.Key)+len(v.Value)+len(v.Author)))
}
