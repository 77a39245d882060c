package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

var probeLinked = probe.New("table_linked_from_the_log")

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
	target, err := db.lowestRunFor(s.Span)
	if err != nil {
		db.remove(s.file)
		return err
	}
	db.edit(0, func(e *edit) {
		r := e.run(target)
		if r == nil {
			r = e.addRun()
		}
		e.put(r, s.Span, []slice{s})
		e.spare(s.Span, anyRun)
	})
	db.ingests.Add(1)
	return nil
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

// lowestRunFor returns the ID of the lowest run in use that has no entry in s, nor any above it, or zero if there
// is none. That stays true of it, since entries only move down.
func (db *DB) lowestRunFor(s span.Span) (id uint64, err error) {
	v := db.Pin()
	defer v.Close()
	if buffered, _ := newIterator(v.state.active, v.end, v.state.frozen, nil, s, 0).any(); buffered {
		v.Close()
		if err := db.Flush(); err != nil {
			return 0, err
		}
		v = db.Pin()
	}
	t := v.state.tree
	for i := range t.level(lowest) + 1 {
		if found, err := newIterator(nil, 0, nil, t.runs[i:i+1], s, 0).any(); found || err != nil {
			return id, err
		}
		if len(t.runs[i].slices) > 0 || i == t.level(lowest) {
			id = t.runs[i].id
		}
	}
	return id, nil
}
