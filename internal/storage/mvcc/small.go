package mvcc

import (
	"errors"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var probeSmallReplacement = probe.New("small_range_replaced_by_batch")

var errNotSmall = errors.New("the span holds too much for a batch")

// applySmall is Apply as a batch, which spares a small range a table of its own and leaves its neighbours' whole.
// If it fails with errNotSmall, it has changed nothing.
func (st *Staged) applySmall(replaced span.Span, stored []span.Span, locals []Local) error {
	e := st.e
	if st.size > e.opts.BulkBytes {
		return errNotSmall
	}
	b, size := e.NewBatch(), 0
	erase := func(old entry.Entry) error {
		if size += old.Len(); size > e.opts.BulkBytes {
			return errNotSmall
		}
		b.b.Erase(old.Key(), old.Timestamp())
		return nil
	}
	view := e.db.Pin()
	defer view.Close()
	for _, keys := range stored {
		if view.Separates(keys, 0) { // Erasures would never meet what is there.
			return errNotSmall
		}
		if err := walk(view, keys, erase); e.MetDamage(err) {
			return errNotSmall
		} else if err != nil {
			return err
		}
	}
	view.Close()
	for held := range entry.All(st.held) {
		b.b.Set(held.Key(), held.Timestamp(), held.Value())
	}
	probeSmallReplacement.Hit()
	// Batch.Commit would tell the cache that each of these versions is its key's newest.
	err := e.db.Commit(&b.setLocals(locals).b)
	e.forget(replaced)
	if err != nil {
		return err
	}
	return e.db.Flush()
}
