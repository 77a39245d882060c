package mvcc

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/internal/storage/storev2"
)

// Table returns what Ingest would store for a block of new rows, as a file for IngestTable. That way one
// replica does the work for all.
func (e *Engine) Table(block []byte, ts hlc.Timestamp, importID uint64) ([]byte, error) {
	if err := checkIngest(block, ts, importID); err != nil || len(block) == 0 {
		return nil, err
	}
	return e.tableOf(block, false, func(head []byte, row *rows.Entry) (hlc.Timestamp, []byte, []byte) {
		return ts, appendTag(head, row, importID), row.Value
	})
}

// tableOf makes a table of a checked block. version says how a row is stored, and appends its head to a buffer.
func (e *Engine) tableOf(block []byte, folders bool, version func([]byte, *rows.Entry) (ts hlc.Timestamp, head, value []byte)) ([]byte, error) {
	// The room that compression leaves unused is never touched, which costs less than a copy would.
	file := bytes.NewBuffer(make([]byte, 0, len(block)))
	w := table.NewWriter(file, e.db.BlockBytes())
	if folders {
		w.ListFolders()
	}
	var key, head, value, stored []byte
	var ts hlc.Timestamp
	for row := new(rows.Entry); len(block) > 0; {
		var err error
		if block, err = row.Cut(block); err != nil {
			return nil, err
		}
		key = appendVersionKey(key[:0], row.Key)
		ts, head, value = version(head[:0], row)
		stored = entry.Append(stored[:0], key, ts, head, value)
		w.Add(stored)
	}
	_, err := w.Finish()
	return file.Bytes(), diskError("making a table", err)
}

// IngestTable stores a table whose rows lie in s, and then the locals. Nothing else may write to s meanwhile.
// Unless path is empty, the table is or was durably in that file, which saves writing it again.
//
// The table may survive a crash that loses the locals and earlier batches. That spares a flush and does no
// harm: its rows are hidden, and storing them again changes nothing (R2).
func (e *Engine) IngestTable(content []byte, path string, s span.Span, locals ...Local) error {
	b := e.NewBatch()
	if !table.Recognize(content) {
		// The log may still hold the first release's entries.
		if err := storev2.ReadTable(content, func(key []byte, ts uint64, value []byte) { b.b.Set(key, ts, value) }); err != nil {
			return diskError("ingesting a table", err)
		}
		return b.commitBulk(locals)
	}
	c := e.spanCursor(s)
	mayBeCached := c.enter(s, false)
	if err := c.close(); err != nil {
		return err
	}
	if err := e.db.Ingest(content, path); err != nil {
		return diskError("ingesting a table", err)
	}
	e.dead.forget(s)
	if mayBeCached {
		e.newest.forget(s)
	}
	return b.commitBulk(locals)
}
