package mvcc

import (
	"bytes"
	"errors"
	"io"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// View is the engine's state at one moment (R3). It keeps files and buffers alive until it is closed.
type View struct {
	view       lsm.View
	frameBytes int
	// A smaller block is not worth sending as it is stored.
	leastBlockBytes int
}

// Pin returns a view of the present. It does not wait for the disk.
func (e *Engine) Pin() (*View, error) {
	return &View{e.db.Pin(), e.opts.BulkBytes, min(e.db.BlockBytes()/2, 2<<10)}, nil
}

// Local returns a local's value, or nil if it does not exist.
func (v *View) Local(name []byte) ([]byte, error) { return valueAt(v.view, appendLocalKey(nil, name)) }

// WriteSnapshot writes the records and versions of s, for Stage to read.
func (v *View) WriteSnapshot(w io.Writer, s span.Span) error {
	frames, err := newFrameWriter(w, s, v.frameBytes)
	if err != nil {
		return err
	}
	if err := v.Walk(s, frames.add); err != nil {
		return err
	}
	return frames.end()
}

// Walk visits the records and versions of s as they are stored.
func (v *View) Walk(s span.Span, visit func(entry.Entry) error) error {
	stored, err := storedSpans(v.view, s)
	if err != nil {
		return err
	}
	for _, keys := range stored {
		if err := walk(v.view, keys, visit); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the view. It may be called again.
func (v *View) Close() { v.view.Close() }

// Staged is a checked snapshot, in memory or in tables, that is not yet part of the store.
type Staged struct {
	e      *Engine
	span   span.Span
	tables *lsm.Builder
	// kinds is where the records that have been added are stored.
	kinds []span.Span
	// held is the entries that are in no table, and size the bytes of all.
	held []byte
	size int
	// last has the key and timestamp of the entry that was added last.
	last entry.Entry
	// block is the last that came as it is stored. closed says that last is from there, so that its key can take no more entries.
	block  table.Block
	closed bool
	// deleted is samples of the deleted keys, and deletions counts those.
	deleted   [][]byte
	deletions int
	spent     bool
}

func (e *Engine) newStaged(s span.Span) *Staged {
	return &Staged{e: e, span: s, tables: e.db.NewBuilder()}
}

// Stage reads a snapshot of s up to its end. The caller must Apply or Discard it.
func (e *Engine) Stage(r io.Reader, s span.Span) (*Staged, error) {
	st := e.newStaged(s)
	err := readFrames(r, s, st.add)
	if err == nil {
		err = st.tables.Finish()
	}
	if err != nil {
		st.Discard()
		return nil, diskError("staging a snapshot", err)
	}
	return st, nil
}

func (st *Staged) add(stored entry.Entry) error {
	switch {
	case len(stored.Key()) == 0:
		return st.addBlock(stored.Value())
	case st.closed && bytes.Equal(stored.Key(), st.last.Key()):
		return errBadSnapshot("has a block within a key")
	}
	st.closed = false
	return st.addEntry(stored)
}

// note checks the next entry, and counts it.
func (st *Staged) note(stored entry.Entry) error {
	key, err := keyOf(stored)
	if err != nil {
		return err
	}
	if !st.span.Contains(key) || st.last != nil && !st.last.Before(stored.Key(), stored.Timestamp()) {
		return errBadSnapshot("has a key out of place")
	}
	if stored.Key()[0] == recordSpace && (st.last == nil || recordKind(st.last.Key()) != recordKind(stored.Key())) {
		st.kinds = append(st.kinds, recordBounds(recordKind(stored.Key()), st.span))
	}
	if stored.Timestamp() != 0 && stored.Value()[0]&^authorFlag == deletedFlag {
		st.deletions++
		if st.deletions%deletionsPerSample == 0 && len(st.deleted) < maxSamples {
			st.deleted = append(st.deleted, bytes.Clone(key))
		}
	}
	st.last = entry.Append(st.last[:0], stored.Key(), stored.Timestamp())
	st.size += len(stored)
	return nil
}

func (st *Staged) addEntry(stored entry.Entry) error {
	if err := st.note(stored); err != nil {
		return err
	}
	if st.size <= st.e.opts.BulkBytes {
		st.held = append(st.held, stored...)
		return nil
	}
	if err := st.spill(); err != nil {
		return err
	}
	return st.tables.Add(stored)
}

func (st *Staged) spill() error {
	for stored := range entry.All(st.held) {
		if err := st.tables.Add(stored); err != nil {
			return err
		}
	}
	st.held = nil
	return nil
}

// spillAfresh puts the entries that are still held in a table, and can be tried again.
func (st *Staged) spillAfresh() error {
	held := st.held
	err := st.spill()
	if err == nil {
		err = st.tables.Finish()
	}
	if err != nil {
		st.tables.Discard()
		st.held = held
	}
	return err
}

// keyOf checks a stored record or version, and returns the key that it belongs to.
func keyOf(stored entry.Entry) ([]byte, error) {
	if stored.Erasure() {
		return nil, errMalformed(stored.Key())
	}
	if stored.Timestamp() == 0 {
		key, _, err := decodeRecordKey(nil, stored.Key())
		return key, err
	}
	var v rows.Entry
	err := decodeVersion(&v, stored)
	return v.Key, err
}

// Discard removes the staged tables. It does nothing after Apply.
func (st *Staged) Discard() {
	st.spent = true
	st.tables.Discard()
}

// Apply replaces all versions and records in `replaced`, which must cover the staged span, and
// writes the locals. It does so atomically and durably, after all earlier writes. Nothing else may
// write to `replaced` meanwhile. Damage does not stop it, but may leave records of other than the strict kinds.
func (st *Staged) Apply(replaced span.Span, locals ...Local) error {
	defer st.Discard()
	if st.spent || !replaced.Covers(st.span) {
		return api.Errorf(api.Code_INTERNAL, "a snapshot of %v applies once, to a span that covers it, not to %v", st.span, replaced)
	}
	e := st.e
	defer e.searchAround(st.deleted...)
	view := e.db.Pin()
	stored, err := storedSpans(view, replaced)
	view.Close()
	if unreadable := e.unreadableSpans(replaced); e.MetDamage(err) {
		stored, err = append(strictSpans(replaced), unreadable...), errNotSmall
	} else if err == nil && len(unreadable) > 0 {
		stored, err = append(stored, unreadable...), errNotSmall
	} else if err == nil {
		err = st.applySmall(replaced, stored, locals)
	}
	if errors.Is(err, errNotSmall) {
		if err = e.db.Patiently(st.spillAfresh); err == nil {
			defer e.forget(replaced)
			err = e.db.Replace(span.NewSet(append(stored, st.kinds...)...), st.tables, &e.NewBatch().setLocals(locals).b)
		}
	}
	return diskError("replacing a range's data", err)
}

// forget takes a span out of the caches.
func (e *Engine) forget(s span.Span) {
	e.newest.forget(s)
	e.dead.forget(s)
}

// Remove deletes all versions and records in s and writes the locals, as Apply does.
func (e *Engine) Remove(s span.Span, locals ...Local) error {
	return e.newStaged(s).Apply(s, locals...)
}
