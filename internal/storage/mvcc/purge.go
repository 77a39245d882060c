package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// PurgeOptions says which rows an open import is to delete, and how many of them to find.
type PurgeOptions struct {
	// Author is that of the deletions.
	Author []byte
	// Import has all its rows at the position Opened.
	Import uint64
	Opened hlc.Timestamp
	// UpTo is the latest commit of a row to delete.
	UpTo     hlc.Timestamp
	Outcomes Outcomes
	// A page ends with the key at which it reaches MaxBytes of keys or MaxScanned stored entries visited.
	MaxBytes, MaxScanned int
}

// PurgePage is what an import has to delete in a part of a span.
type PurgePage struct {
	// Block has the deletions that are yet to be ingested.
	Block []byte
	// Deletions counts those and the ones that the import has already, so a page that is read again counts the same.
	Deletions uint64
	// Later has the keys that were written or deleted after UpTo, and have no row of the import.
	Later [][]byte
	// Resume is where the rest of the span starts. It is nil if nothing is left.
	Resume []byte
}

// PlanPurge reads the first page of s. A key that has a row of the import keeps that.
func (e *Engine) PlanPurge(s span.Span, o PurgeOptions) (PurgePage, error) {
	var page PurgePage
	laterBytes := 0
	o.Outcomes = o.Outcomes.remembering()
	c := e.spanCursor(s)
	for c.first(); c.valid; {
		c.hold()
		written, live := o.lastWrite(c)
		c.descend(o.Opened)
		switch {
		case c.onHeld() && c.Import == o.Import:
			if c.Deletes() {
				page.Deletions++
			}
		case written > o.UpTo:
			page.Later, laterBytes = append(page.Later, bytes.Clone(c.held)), laterBytes+len(c.held)
		case live:
			page.Block = rows.Append(page.Block, rows.Deletion(c.held).By(o.Author))
			page.Deletions++
		}
		c.leaveHeld()
		if c.valid && (len(page.Block)+laterBytes >= o.MaxBytes || c.moves >= o.MaxScanned) {
			page.Resume = bytes.Clone(c.Key)
			break
		}
	}
	return page, c.close()
}

// lastWrite moves to the held key's newest visible version, unless it meets the import's row first.
func (o *PurgeOptions) lastWrite(c *cursor) (written hlc.Timestamp, live bool) {
	for ; c.onHeld() && c.Import != o.Import; c.next() {
		written = o.Outcomes.visible(&c.Entry, latest)
		if written != 0 {
			return written, !c.Deleted
		}
	}
	return 0, false
}
