package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

var (
	probeLinked       = probe.New("table_linked_from_the_log")
	probePlannedAgain = probe.New("ingest_overtaken_by_another_edit")
)

// mostPlans is how often an ingest looks for a table's place, before it takes a way that other edits cannot hinder.
const mostPlans = 3

// Ingest adds a whole table as if its entries were written now. Nothing else may write between its first key and its
// last meanwhile. Unless path is empty, the table is or was durably in that file, which saves writing it again.
//
// The table is durable no later than the batches that follow it, and may be so before earlier ones.
func (db *DB) Ingest(content []byte, path string) error {
	db.holdBack(new(time.Duration), len(content), db.backlog)
	s, err := db.storeTable(content, path)
	if err != nil {
		return err
	}
	if err := db.place(s); err != nil {
		db.remove(s.file)
		return err
	}
	db.ingests.Add(1)
	return nil
}

// place puts a table as low as it can go. Failing that it gets a new run above all others, where it replaces nothing.
func (db *DB) place(s slice) error {
	if err := db.flushIfBuffered(s.Span); err != nil {
		return err
	}
	for range mostPlans {
		planned, target, err := db.lowestRunFor(s.Span)
		if err != nil {
			return err
		}
		if target == 0 {
			break
		}
		var placed bool
		db.edit(0, func(e *edit) { placed = e.ingest(planned, target, s) })
		if placed {
			return nil
		}
		probePlannedAgain.Hit()
	}
	db.edit(0, func(e *edit) { e.put(e.addRun(), s.Span, []slice{s}) })
	return nil
}

// ingest puts a table in a run, unless that or one above it may have gained entries in its span since the planned tree.
// No write is needed for that: a merge moves a released run's entries up into the lowest level.
func (e *edit) ingest(planned *tree, target uint64, s slice) bool {
	i := slices.IndexFunc(e.runs, func(r run) bool { return r.id == target })
	if i < 0 || !sameAsIn(planned, e.runs[:i+1], s.Span) {
		return false
	}
	e.putAsPlanned(planned, &e.runs[i], s.Span, []slice{s})
	return true
}

// storeTable gives a table a file in the tree's directory, and returns all of it as a slice.
func (db *DB) storeTable(content []byte, path string) (slice, error) {
	info, err := table.InfoOf(content)
	if err != nil {
		return slice{}, err
	}
	s := slice{file: db.newFile(db.lastFile.Add(1), info), bytes: info.DataBytes}
	if err = db.Patiently(func() error { return db.putFile(db.tablePath(s.file.number), content, path) }); err == nil {
		s.Span, err = keysOf(&s.file.Table)
	}
	if err != nil {
		db.remove(s.file)
	}
	return s, err
}

func (db *DB) putFile(path string, content []byte, original string) error {
	if original != "" && db.opts.FS.Link(original, path) == nil {
		probeLinked.Hit()
		return nil
	}
	file, err := db.opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Unlike Write, WriteAt must leave the bytes as they are.
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func keysOf(t *table.Table) (keys span.Span, err error) {
	var it table.Iterator
	it.Reset(t, Everything)
	if keys.Start = bytes.Clone(it.SeekGE(Everything.Start)); keys.Start != nil {
		if last := it.SeekLT(Everything.End); last != nil {
			return span.Span{Start: keys.Start, End: span.Next(last)}, nil
		}
	}
	return keys, cmp.Or(it.Err(), ErrDamaged)
}

// flushIfBuffered sees to it that the earlier writes in s are all in runs, since a buffer outranks any table.
func (db *DB) flushIfBuffered(s span.Span) error {
	v := db.Pin()
	buffered, _ := newIterator(v.state.active, v.end, v.state.frozen, nil, s, 0).any() // buffers cannot fail
	v.Close()
	if !buffered {
		return nil
	}
	return db.Flush()
}

// lowestRunFor returns the present tree, and the ID of its lowest run in use that has no entry in s, nor any above it.
// That is zero if there is none.
func (db *DB) lowestRunFor(s span.Span) (t *tree, id uint64, err error) {
	v := db.Pin()
	defer v.Close()
	t = v.state.tree
	for i := range t.level(lowest) + 1 {
		if found, err := newIterator(nil, 0, nil, t.runs[i:i+1], s, 0).any(); found || err != nil {
			return t, id, err
		}
		if len(t.runs[i].slices) > 0 || i == t.level(lowest) {
			id = t.runs[i].id
		}
	}
	return t, id, nil
}
