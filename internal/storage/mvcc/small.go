package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A small range is replaced by a batch. As files it would take half a dozen syncs, hold up all writers
// meanwhile, and add levels for Pebble to compact.

var probeSmallReplacement = probe.New("small_range_replaced_by_batch")

// smallPauses is how many of its usual pauses a flush may wait for more such batches. Only moves wait for it.
const smallPauses = 3

var errNotSmall = errors.New("the span holds too much for a batch")

type storedEntry struct{ key, value []byte }

// hold keeps a checked entry in memory, or puts it in a file once there are too many.
func (st *Staged) hold(stored, value []byte) error {
	if st.heldBytes += len(stored) + len(value); st.heldBytes <= st.files.e.opts.BulkBytes {
		st.held = append(st.held, storedEntry{bytes.Clone(stored), bytes.Clone(value)})
		return nil
	}
	if err := st.spill(); err != nil {
		return err
	}
	return st.write(stored, value)
}

func (st *Staged) spill() error {
	for _, entry := range st.held {
		if err := st.write(entry.key, entry.value); err != nil {
			return err
		}
	}
	st.held = nil
	return nil
}

// applySmall is Apply, unless it fails with errNotSmall, having changed nothing.
func (st *Staged) applySmall(replaced span.Span, locals []Local) error {
	e := st.files.e
	if st.heldBytes > e.opts.BulkBytes {
		return errNotSmall
	}
	b := e.NewBatch()
	defer b.Close()
	if err := e.withIterator(func(it *pebble.Iterator) error { return b.deleteAll(it, replaced) }); err != nil {
		return err
	}
	for _, entry := range st.held {
		b.note(b.b.Set(entry.key, entry.value, nil))
	}
	for _, l := range locals {
		b.SetLocal(l)
	}
	if b.err != nil {
		return b.err
	}
	probeSmallReplacement.Hit()
	// Batch.Commit would tell the cache that each of these versions is its key's newest.
	err := b.b.Commit(pebble.NoSync)
	if e.newest.forget(replaced); err != nil {
		return err
	}
	e.flushes.versions.Add(int64(b.b.Count()))
	return e.sharedFlush(smallPauses)
}

// deleteAll deletes the records and versions of s one by one: a range deletion would slow every read
// until it was compacted.
func (b *Batch) deleteAll(it *pebble.Iterator, s span.Span) error {
	kinds, err := recordKinds(it, s)
	size := 0
	remove := func(stored, value []byte) error {
		if size += len(stored) + len(value); size > b.e.opts.BulkBytes {
			return errNotSmall
		}
		return b.b.Delete(stored, nil)
	}
	for _, kind := range kinds {
		if from, to := recordBounds(kind, s); err == nil {
			err = walk(it, from, to, remove)
		}
	}
	if err != nil {
		return err
	}
	return walk(it, bound(s.Start), bound(s.End), remove)
}
