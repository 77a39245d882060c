package mvcc

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
)

// View is the engine's state at one moment. It is an open iterator, because a Pebble snapshot loses
// what is excised later (R3). It keeps files and memtables alive until it is closed.
type View struct {
	it         *pebble.Iterator
	frameBytes int
	// torn is the spans that were being replaced. Pebble drops their old data a moment before it
	// shows the new data and locals.
	torn []*span.Span
}

// Pin returns a view of the present. It does not wait for the disk.
func (e *Engine) Pin() (*View, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	it, err := e.db.NewIter(nil)
	if err != nil {
		return nil, diskError("reading the store", err)
	}
	return &View{it: it, frameBytes: e.opts.BulkBytes, torn: slices.Clone(e.replacing)}, nil
}

// Local returns a local's value, or nil if it does not exist.
func (v *View) Local(name []byte) ([]byte, error) {
	v.it.SetBounds(nil, nil)
	value, err := valueAt(v.it, appendLocalKey(nil, name))
	return value, diskError("reading the store", err)
}

// WriteSnapshot writes the records and versions of s, for Stage to read.
func (v *View) WriteSnapshot(w io.Writer, s span.Span) error {
	if slices.ContainsFunc(v.torn, func(torn *span.Span) bool { return torn.Overlaps(s) }) {
		return api.Errorf(api.Code_UNAVAILABLE, "%v was being replaced when it was pinned; pin it again", s)
	}
	kinds, err := recordKinds(v.it, s)
	if err != nil {
		return err
	}
	frames, err := newFrameWriter(w, s, v.frameBytes)
	if err != nil {
		return err
	}
	for _, kind := range kinds {
		from, to := recordBounds(kind, s)
		if err := walk(v.it, from, to, frames.add); err != nil {
			return err
		}
	}
	if err := walk(v.it, bound(s.Start), bound(s.End), frames.add); err != nil {
		return err
	}
	return frames.end()
}

// Close releases the view. It may be called again.
func (v *View) Close() {
	if v.it != nil {
		_ = v.it.Close() // repeats an error that a read has returned
		v.it = nil
	}
}

// Staged is a checked snapshot, in memory or in files, that is not yet part of the store.
type Staged struct {
	span  span.Span
	files fileSet
	// records has a file for each kind, open until Apply has added the deletion of the old records.
	records  map[uint32]*sstable.Writer
	versions *sstable.Writer
	// versionBytes is how much the versions file holds, and lastVersion is the stored key of its last version.
	versionBytes int64
	lastVersion  []byte
	// held is what has been added but is in no file, heldBytes the size of all that has, and last its last stored key.
	held      []storedEntry
	heldBytes int
	last      []byte
	spent     bool
}

func (e *Engine) newStaged(s span.Span) *Staged {
	return &Staged{span: s, files: fileSet{e: e}, records: map[uint32]*sstable.Writer{}}
}

// Stage reads a snapshot of s up to its end. The caller must Apply or Discard it.
func (e *Engine) Stage(r io.Reader, s span.Span) (*Staged, error) {
	st := e.newStaged(s)
	err := readFrames(r, s, st.add)
	if err == nil {
		err = st.finishVersions()
	}
	if err != nil {
		st.Discard()
		return nil, diskError("staging a snapshot", err)
	}
	return st, nil
}

func (st *Staged) add(stored, value []byte) error {
	isRecord := len(stored) > 0 && stored[0] == recordSpace
	key, err := keyOf(stored, value, isRecord)
	if err != nil {
		return err
	}
	if !st.span.Contains(key) || st.files.e.tuning.Comparer.Compare(st.last, stored) >= 0 {
		return errBadSnapshot("has a key out of place")
	}
	st.last = append(st.last[:0], stored...)
	return st.hold(stored, value)
}

// write adds a checked entry to its file.
func (st *Staged) write(stored, value []byte) (err error) {
	var w *sstable.Writer
	if stored[0] == recordSpace {
		w, err = st.recordsFile(recordKind(stored))
	} else {
		w, err = st.versionsFile(stored)
		st.versionBytes += int64(len(stored) + len(value))
		st.lastVersion = append(st.lastVersion[:0], stored...)
	}
	if err != nil {
		return err
	}
	return w.Set(stored, value)
}

// keyOf checks a stored record or version, and returns the key that it belongs to.
func keyOf(stored, value []byte, isRecord bool) ([]byte, error) {
	if isRecord {
		key, _, err := decodeRecordKey(nil, stored)
		return key, err
	}
	v, err := decodeVersion(stored, value)
	return v.Key, err
}

func (st *Staged) recordsFile(kind uint32) (w *sstable.Writer, err error) {
	if st.records[kind] == nil {
		st.records[kind], err = st.files.create()
	}
	return st.records[kind], err
}

// versionsFile returns the file for a stored version. A full one is finished between two keys.
func (st *Staged) versionsFile(stored []byte) (w *sstable.Writer, err error) {
	if st.versionBytes >= st.files.e.opts.MemTableBytes {
		key, _, _ := decodeVersionKey(stored)
		if last, _, _ := decodeVersionKey(st.lastVersion); !bytes.Equal(last, key) {
			err = st.finishVersions()
		}
	}
	if err == nil && st.versions == nil {
		st.versions, err = st.files.create()
	}
	return st.versions, err
}

func (st *Staged) finishVersions() error {
	w := st.versions
	if w == nil {
		return nil
	}
	st.versions, st.versionBytes = nil, 0
	return st.files.finish(w)
}

// Discard removes the staged files. It does nothing after Apply.
func (st *Staged) Discard() {
	st.spent = true
	st.files.discard()
}

// Apply replaces all versions and records in `replaced`, which must cover the staged span, and
// writes the locals. It does so atomically and durably, after all earlier writes. Nothing else may
// write to `replaced` meanwhile.
func (st *Staged) Apply(replaced span.Span, locals ...Local) error {
	defer st.Discard()
	if st.spent || !replaced.Covers(st.span) {
		return api.Errorf(api.Code_INTERNAL, "a snapshot of %v applies once, to a span that covers it, not to %v", st.span, replaced)
	}
	if err := st.applySmall(replaced, locals); !errors.Is(err, errNotSmall) {
		return diskError("replacing a range's data", err)
	}
	e := st.files.e
	excise := noExcise
	err := errors.Join(st.spill(), e.sharedFlush(1))
	if err == nil {
		err = e.withIterator(func(it *pebble.Iterator) error { return st.deleteRecords(it, replaced) })
	}
	if err == nil {
		excise, err = st.deleteVersions(replaced)
	}
	if err == nil {
		defer e.markReplacing(&replaced)()
		defer e.newest.forget(replaced)
		err = st.files.ingest(excise, locals)
	}
	return diskError("replacing a range's data", err)
}

// deleteRecords deletes the records that s has now. A file's deletions spare its own entries.
func (st *Staged) deleteRecords(it *pebble.Iterator, s span.Span) error {
	kinds, err := recordKinds(it, s)
	if err != nil {
		return err
	}
	for _, kind := range kinds {
		w, err := st.recordsFile(kind)
		if err != nil {
			return err
		}
		if err := w.DeleteRange(recordBounds(kind, s)); err != nil {
			return err
		}
	}
	return nil
}

// deleteVersions deletes the versions that s has now, or returns the excise that will. An excise
// frees space at once but cancels the compactions around it, so it is kept for where it is needed.
func (st *Staged) deleteVersions(s span.Span) (excise pebble.KeyRange, err error) {
	e := st.files.e
	if occupied, err := e.occupied(s); err != nil || !occupied {
		return noExcise, err
	}
	size, err := e.Size(s)
	stagesVersions := len(st.last) > 0 && st.last[0] == versionSpace
	if err != nil || stagesVersions || size >= uint64(e.opts.MemTableBytes) {
		return pebble.KeyRange{Start: bound(s.Start), End: bound(s.End)}, err
	}
	w, err := st.files.create()
	if err != nil {
		return noExcise, err
	}
	return noExcise, w.DeleteRange(bound(s.Start), bound(s.End))
}

func (e *Engine) markReplacing(s *span.Span) (unmark func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.replacing = append(e.replacing, s)
	return func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.replacing = slices.DeleteFunc(e.replacing, func(other *span.Span) bool { return other == s })
	}
}

// Remove deletes all versions and records in s and writes the locals, as Apply does.
func (e *Engine) Remove(s span.Span, locals ...Local) error {
	return e.newStaged(s).Apply(s, locals...)
}
