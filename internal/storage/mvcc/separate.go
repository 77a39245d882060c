package mvcc

import (
	"errors"
	"runtime"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// Among live rows, an undecided import's tables lie in a separate run of the tree. An abort drops that run, and a read that
// could not see its rows does not search it. The rows are tagged like any others, so where they lie never decides what shows.
//
// A get therefore caches versions that have hidden rows above them. So whoever knows of the commit releases the run, which
// takes its keys out of the cache, before it looks into the cache or removes a version.

var probeNotSeparate = probe.New("separate_table_stored_as_batches")

// SeparateBytes returns the sizes of a block that is worth a SeparateTable, and that holds up its range for no longer than a batch.
func (e *Engine) SeparateBytes() (least, most int) {
	return max(e.opts.BulkBytes/4, 1), 4 * e.opts.BulkBytes
}

// SeparateTable is Table for IngestSeparate.
func (e *Engine) SeparateTable(block []byte, ts hlc.Timestamp, importID uint64) ([]byte, error) {
	if err := checkIngest(block, ts, importID); err != nil || len(block) == 0 {
		return nil, err
	}
	var breaks pace.Breaks
	return e.tableOf(block, true, func(head []byte, row *rows.Entry) (hlc.Timestamp, []byte, []byte) {
		breaks.Did(1)
		return ts, appendTag(head, row, importID), row.Value
	})
}

// IngestSeparate is IngestTable for an undecided import's new rows among other versions. The last release cannot open
// a store while it has such a run.
func (e *Engine) IngestSeparate(content []byte, path string, s span.Span, importID uint64, locals ...Local) error {
	owner, err := e.db.IngestSeparate(content, path, importID)
	if errors.Is(err, lsm.ErrNotSeparate) {
		return e.ingestEntries(content, locals)
	} else if err != nil {
		return diskError("ingesting a table", err)
	}
	e.dead.forget(s)
	if owner.Shown() { // Another range has committed, and its release may have missed this table.
		e.newest.forget(s)
	}
	return e.NewBatch().commitBulk(locals)
}

// ingestEntries stores a table's entries as Ingest would. That is the way of one that is sent or applied again.
func (e *Engine) ingestEntries(content []byte, locals []Local) error {
	probeNotSeparate.Hit()
	b := e.bulkBatch()
	defer b.recycle()
	for stored, err := range table.Entries(content) {
		if err == nil && b.b.Len() >= e.sliceBytes() {
			err = b.Commit()
			runtime.Gosched()
		}
		if err != nil {
			return diskError("ingesting a table", err)
		}
		b.b.Set(stored.Key(), stored.Timestamp(), stored.Value())
	}
	return b.commitBulk(locals)
}

// releaseCommitted releases the separate runs of the imports that outcomes knows to have committed.
func (e *Engine) releaseCommitted(outcomes Outcomes) {
	if outcomes != nil {
		e.db.Release(func(id uint64) bool { return outcomes(id) != 0 }, func(stored span.Span) {
			e.newest.forget(span.Span{Start: stored.Start[1:], End: stored.End[1:]})
		})
	}
}

// viewFor returns a view that may lack rows which the outcomes hide. A brief one fails with ErrWouldWait rather than wait for the disk.
func (e *Engine) viewFor(outcomes Outcomes, brief bool) lsm.View {
	view := e.db.Pin()
	view.Brief = brief
	view.PassOver(outcomes.hidesAll)
	return view
}
