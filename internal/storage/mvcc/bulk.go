package mvcc

import (
	"bytes"
	"iter"
	"runtime"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Ingest stores a block's rows, which are in key order, at ts and tagged with the import. A row with an
// earlier timestamp of its own moves from there. The moves are atomic with the locals. After a crash, other rows may be
// there without those, and storing them again does no harm. Nothing else may write those keys meanwhile.
func (e *Engine) Ingest(block []byte, ts hlc.Timestamp, importID uint64, locals ...Local) error {
	if err := checkIngest(block, ts, importID); err != nil {
		return err
	}
	b := e.bulkBatch()
	defer b.recycle()
	// A large block gets a buffer of its own.
	sliced := len(block) <= e.opts.BulkBytes
	for row := range checkedRows(block) {
		sliced = sliced && row.Timestamp == 0
		if sliced && b.b.Len() >= e.sliceBytes() {
			if err := b.Commit(); err != nil {
				return err
			}
			runtime.Gosched()
		}
		b.addVersion(row.Key, ts, appendTag(b.head[:0], &row, importID), row.Value)
		if row.Timestamp != 0 && row.Timestamp < ts {
			b.eraseVersion(row.Key, row.Timestamp)
		}
	}
	return b.commitBulk(locals)
}

// sliceBytes is how much of a block is committed at a time. Every write of the store waits while a batch goes into the write buffer.
func (e *Engine) sliceBytes() int { return e.SmallBytes() / 8 }

func checkIngest(block []byte, ts hlc.Timestamp, importID uint64) error {
	if ts == 0 || importID == 0 {
		return api.Errorf(api.Code_INVALID, "an ingest needs a timestamp and an import")
	}
	_, err := blockSpan(block)
	return err
}

// blockSpan checks that a block is well formed and in key order, and returns the span of its keys.
func blockSpan(block []byte) (span.Span, error) {
	var first, last []byte
	for row := new(rows.Entry); len(block) > 0; {
		var err error
		if block, err = row.Cut(block); err != nil {
			return span.Span{}, err
		}
		if first == nil {
			first = row.Key
		} else if bytes.Compare(last, row.Key) >= 0 {
			return span.Span{}, api.Errorf(api.Code_INVALID, "a block's key %q is repeated or out of order", keys.Veiled(row.Key))
		}
		last = row.Key
	}
	return span.Span{Start: first, End: span.Next(last)}, nil
}

// checkedRows yields the rows of a block that blockSpan has accepted.
func checkedRows(block []byte) iter.Seq[rows.Entry] {
	return func(yield func(rows.Entry) bool) {
		for row, err := range rows.All(block) {
			if err != nil || !yield(row) {
				return
			}
		}
	}
}

var probeClearedWhole = probe.New("span_of_an_import_cleared_whole")

// ClearImport physically removes the rows in s of a decided import that will never show (I1), atomically
// with the locals. Nothing else may write to s meanwhile.
func (e *Engine) ClearImport(s span.Span, importID uint64, outcomes Outcomes, locals ...Local) error {
	return e.Clear(Clearing{Span: s, Import: importID, Outcomes: outcomes, Search: true}, locals...)
}

// Clearing is a page of a span in which an import has left rows that will never show.
type Clearing struct {
	span.Span
	Import   uint64
	Outcomes Outcomes
	// Unless Search is set, Keys is that of Leftovers. Otherwise the rows are found among the versions above StoredAbove.
	Search      bool
	Keys        []byte
	StoredAbove hlc.Timestamp
}

// Clear is ClearImport for a page. A separate run's rows may be gone after a crash that loses the locals, but not after one that loses earlier batches.
func (e *Engine) Clear(page Clearing, locals ...Local) error {
	s, importID, outcomes := page.Span, page.Import, page.Outcomes
	if importID == 0 {
		return api.Errorf(api.Code_INVALID, "clearing needs an import")
	}
	if outcomes.hidesAll(importID) {
		e.db.Drop(versionBounds(s), importID)
	}
	if !page.Search {
		return e.Erase(page.Keys, locals...)
	}
	b, c := e.NewBatch(), e.spanCursor(s)
	size, others := 0, false
	for c.first(); c.valid; {
		if c.Import == importID && outcomes.hides(&c.Entry) {
			b.eraseVersion(c.Key, c.Timestamp)
			size += rowBytes(c.Key, c.Value)
		} else if !others {
			// That starts the key again, and erasing a row twice does no harm.
			others = true
			c.narrow(page.StoredAbove)
			continue
		}
		c.next()
	}
	if err := c.close(); err != nil {
		return err
	}
	if others || size < e.opts.BulkBytes {
		return b.commitBulk(locals)
	}
	// That frees the space at once, and leaves later reads nothing to step over.
	probeClearedWhole.Hit()
	b.Close()
	return diskError("clearing an import", e.db.Replace([]span.Span{versionBounds(s)}, e.db.NewBuilder(), &b.setLocals(locals).b))
}
