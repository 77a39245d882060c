package mvcc

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// tableBuffer is a table file in memory.
type tableBuffer struct{ bytes.Buffer }

var tableBuffers = sync.Pool{New: func() any { return new(tableBuffer) }}

func (t *tableBuffer) Write(p []byte) error {
	_, err := t.Buffer.Write(p)
	return err
}

func (*tableBuffer) Finish() error { return nil }
func (*tableBuffer) Abort()        {}

// Table returns what Ingest would store for a block of new rows, as a file for IngestTable. That way one
// replica does the work for all.
func (e *Engine) Table(block []byte, ts hlc.Timestamp, importID uint64) ([]byte, error) {
	if _, err := checkIngest(block, ts, importID); err != nil {
		return nil, err
	}
	table := tableBuffers.Get().(*tableBuffer)
	defer tableBuffers.Put(table)
	table.Reset()
	table.Grow(len(block))
	w := sstable.NewWriter(table, e.tuning.MakeWriterOptions(0, e.db.TableFormat()))
	var key, value []byte
	var err error
	for row := range checkedRows(block) {
		key, value = appendVersionKey(key[:0], row.Key, ts), appendMarkedValue(value[:0], row, importID)
		if err = w.Set(key, value); err != nil {
			break
		}
	}
	err = cmp.Or(err, w.Close())
	return bytes.Clone(table.Bytes()), diskError("making a table", err)
}

// IngestTable stores a table whose rows lie in s, and then the locals. Nothing else may write to s meanwhile.
// Unless path is empty, the table is or was durably in that file, which saves writing it again.
//
// The table is durable at once, and may survive a crash that loses the locals and earlier batches. That spares a
// flush and does no harm: its rows are hidden, and storing them again changes nothing (R2).
func (e *Engine) IngestTable(table []byte, path string, s span.Span, locals ...Local) error {
	occupied, err := e.occupied(s)
	if err != nil {
		return err
	}
	files := fileSet{e: e}
	defer files.discard()
	if err = files.put(table, path); err == nil {
		err = files.ingest(noExcise, nil)
	}
	if err != nil {
		return diskError("ingesting a file", err)
	}
	if occupied {
		if err := e.announceMarked(s); err != nil {
			return err
		}
	}
	b := e.newBulk()
	defer b.close()
	return b.commit(locals)
}

// occupied reports whether s has any version. Only then can one of its keys be cached.
func (e *Engine) occupied(s span.Span) (bool, error) {
	c := e.spanCursor(s)
	found := c.first()
	return found, c.close()
}

// announceMarked tells the cache of all rows in s that imports have stored.
func (e *Engine) announceMarked(s span.Span) error {
	c := e.spanCursor(s)
	for c.first(); c.valid; c.next() {
		if c.Import != 0 {
			e.newest.wrote(c.Entry)
		}
	}
	return c.close()
}
