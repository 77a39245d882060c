package mvcc

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Ingest stores a block's rows, which are in key order, at ts and marked with the import. A row with an
// earlier timestamp of its own moves from there. It is atomic with the locals. Nothing else may write
// those keys meanwhile.
func (e *Engine) Ingest(block []byte, ts hlc.Timestamp, importID uint64, locals ...Local) error {
	covered, err := checkIngest(block, ts, importID)
	if err != nil {
		return err
	}
	mayBeCached, err := e.occupied(covered)
	if err != nil {
		return err
	}
	b := e.newBulk()
	defer b.close()
	if len(block) >= e.opts.BulkBytes {
		b.spill()
	}
	var key, value []byte
	for row := range checkedRows(block) {
		key, value = appendVersionKey(key[:0], row.Key, ts), appendMarkedValue(value[:0], row, importID)
		b.write(pebble.InternalKeyKindSet, key, value)
		if row.Timestamp != 0 && row.Timestamp < ts {
			key = appendVersionKey(key[:0], row.Key, row.Timestamp)
			b.write(pebble.InternalKeyKindDelete, key, nil)
		}
	}
	if err := b.commit(locals); err != nil || !mayBeCached {
		return err
	}
	for row := range checkedRows(block) {
		e.newest.wrote(rows.Entry{Key: row.Key, Timestamp: ts, Import: importID})
	}
	return nil
}

func checkIngest(block []byte, ts hlc.Timestamp, importID uint64) (span.Span, error) {
	if ts == 0 || importID == 0 {
		return span.Span{}, api.Errorf(api.Code_INVALID, "an ingest needs a timestamp and an import")
	}
	return blockSpan(block)
}

// blockSpan checks that a block is well formed and in key order, and returns the span of its keys.
func blockSpan(block []byte) (span.Span, error) {
	var first, last []byte
	for row, err := range rows.All(block) {
		if err != nil {
			return span.Span{}, err
		}
		if first == nil {
			first = row.Key
		} else if bytes.Compare(last, row.Key) >= 0 {
			return span.Span{}, api.Errorf(api.Code_INVALID, "a block's key %q is repeated or out of order", row.Key)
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

// longRun is how many neighbouring rows ClearImport deletes singly before it deletes the rest of
// them as a range, which later reads skip in one step.
const longRun = 32

// ClearImport physically removes the rows in s of a decided import that will never show (I1), atomically
// with the locals. Nothing else may write to s meanwhile.
func (e *Engine) ClearImport(s span.Span, importID uint64, outcomes Outcomes, locals ...Local) error {
	if importID == 0 {
		return api.Errorf(api.Code_INVALID, "clearing needs an import")
	}
	b := e.newBulk()
	defer b.close()
	c := e.spanCursor(s)
	doomed := func() bool { return c.Import == importID && outcomes.hides(&c.Entry) }
	for c.first(); c.valid; {
		if doomed() {
			clearRun(c, b, s, doomed)
		} else {
			c.next()
		}
	}
	if err := c.close(); err != nil {
		return err
	}
	return b.commit(locals)
}

// clearRun deletes versions from the cursor on, for as long as they are doomed.
func clearRun(c *cursor, b *bulk, s span.Span, doomed func() bool) {
	var rest []byte
	for n := 0; c.valid && doomed(); n++ {
		if n < longRun {
			b.write(pebble.InternalKeyKindDelete, c.it.Key(), nil)
		} else if n == longRun {
			rest = bytes.Clone(c.it.Key())
		}
		c.next()
	}
	if rest == nil {
		return
	}
	end := bound(s.End)
	if c.valid {
		end = bytes.Clone(c.it.Key())
	}
	b.write(pebble.InternalKeyKindRangeDelete, rest, end)
}

// Collect physically removes the versions in s that no read at or above threshold can see. It leaves
// hidden rows to their imports, which may yet move them up. It is atomic with the locals, and reads all
// of s, which PageEnd can bound. Writes above threshold may go on meanwhile.
func (e *Engine) Collect(s span.Span, threshold hlc.Timestamp, outcomes Outcomes, locals ...Local) error {
	return e.CollectAndSettle(s, threshold, outcomes, nil, locals...)
}

// CollectAndSettle is Collect, after which the rows in s of the imports that settling knows read the same whatever
// the outcomes say of those imports.
func (e *Engine) CollectAndSettle(s span.Span, threshold hlc.Timestamp, outcomes, settling Outcomes, locals ...Local) error {
	b := e.newBulk()
	defer b.close()
	c := e.spanCursor(s)
	settled := false
	for c.first(); c.valid; {
		found := false // the version that reads at threshold see
		for c.hold(); c.onHeld(); c.next() {
			decides := !found && outcomes.visible(&c.Entry, threshold) != 0
			if found && !outcomes.hides(&c.Entry) || decides && c.Deleted {
				b.write(pebble.InternalKeyKindDelete, c.it.Key(), nil)
			} else if settleRow(c, b, settling) {
				settled = true
			}
			found = found || decides
		}
	}
	if err := c.close(); err != nil {
		return err
	}
	err := b.commit(locals)
	if settled {
		e.newest.forget(s)
	}
	return err
}

// bulk is one atomic change of any size, written in key order. It starts as a batch, and moves to a
// file if it outgrows Options.BulkBytes. Its first error is kept for commit.
type bulk struct {
	batch *Batch
	files fileSet
	file  *sstable.Writer
	err   error
}

func (e *Engine) newBulk() *bulk { return &bulk{batch: e.NewBatch(), files: fileSet{e: e}} }

func (b *bulk) close() {
	b.batch.Close()
	b.files.discard()
}

// write adds an operation. A range deletion's value is its end, and its slices must not be reused.
func (b *bulk) write(kind pebble.InternalKeyKind, key, value []byte) {
	switch {
	case b.err != nil:
	case b.file == nil:
		b.err = b.writeBatch(kind, key, value)
		if b.err == nil && b.batch.b.Len() >= b.files.e.opts.BulkBytes {
			b.spill()
		}
	case kind == pebble.InternalKeyKindSet:
		b.err = b.file.Set(key, value)
	case kind == pebble.InternalKeyKindDelete:
		b.err = b.file.Delete(key)
	default:
		b.err = b.file.DeleteRange(key, value)
	}
}

func (b *bulk) writeBatch(kind pebble.InternalKeyKind, key, value []byte) error {
	switch kind {
	case pebble.InternalKeyKindSet:
		return b.batch.b.Set(key, value, nil)
	case pebble.InternalKeyKindDelete:
		return b.batch.b.Delete(key, nil)
	default:
		return b.batch.b.DeleteRange(key, value, nil)
	}
}

// spill moves the change to a file.
func (b *bulk) spill() {
	b.file, b.err = b.files.create()
	for r := b.batch.b.Reader(); b.err == nil; {
		kind, key, value, ok, err := r.Next()
		if !ok {
			b.err = err
			return
		}
		b.write(kind, key, value)
	}
}

func (b *bulk) commit(locals []Local) error {
	if b.err != nil {
		return diskError("writing to the store", b.err)
	}
	if b.file != nil {
		err := b.files.e.flushLocals(locals)
		if err == nil {
			err = b.files.ingest(noExcise, locals)
		}
		return diskError("ingesting a file", err)
	}
	for _, l := range locals {
		b.batch.SetLocal(l)
	}
	return b.batch.Commit()
}
