package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/probe"
)

var probeLinked = probe.New("table_linked_from_the_log")

// noExcise is the span of an ingest that removes nothing.
var noExcise pebble.KeyRange

func (e *Engine) scratchDir() string { return e.opts.FS.PathJoin(e.opts.Dir, "scratch") }

func (e *Engine) emptyScratch() error {
	if err := e.opts.FS.RemoveAll(e.scratchDir()); err != nil {
		return err
	}
	return e.opts.FS.MkdirAll(e.scratchDir(), 0o755)
}

// fileSet is table files that are built in the scratch directory and then ingested together. They
// must not overlap.
type fileSet struct {
	e     *Engine
	paths []string
	open  []*sstable.Writer
}

func (f *fileSet) newPath() string {
	path := f.e.opts.FS.PathJoin(f.e.scratchDir(), fmt.Sprintf("%d.sst", f.e.scratchFiles.Add(1)))
	f.paths = append(f.paths, path)
	return path
}

// create starts a file. It is finished by finish or, at the latest, by ingest.
func (f *fileSet) create() (*sstable.Writer, error) {
	file, err := f.e.opts.FS.Create(f.newPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Syncing as it goes keeps one large sync from holding up the Raft log's.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: f.e.tuning.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.e.tuning.MakeWriterOptions(0, f.e.db.TableFormat()))
	f.open = append(f.open, w)
	return w, nil
}

// put adds a file that is finished already, as a link to its copy at original if that is still there.
func (f *fileSet) put(table []byte, original string) error {
	path := f.newPath()
	if original != "" && f.e.opts.FS.Link(original, path) == nil {
		probeLinked.Hit()
		return nil
	}
	file, err := f.e.opts.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Unlike Write, WriteAt must leave the bytes as they are.
	if _, err = file.WriteAt(table, 0); err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

func (f *fileSet) finish(w *sstable.Writer) error {
	f.open = slices.DeleteFunc(f.open, func(other *sstable.Writer) bool { return other == w })
	return w.Close()
}

// discard removes the files, unless they were ingested. What it cannot remove, the next Open does.
func (f *fileSet) discard() {
	for _, w := range f.open {
		_ = w.Close()
	}
	for _, path := range f.paths {
		_ = f.e.opts.FS.Remove(path)
	}
	f.paths, f.open = nil, nil
}

// ingest durably adds the files and the locals, and removes what was in excise if that is valid.
//
// Pebble flushes any memtable that overlaps an ingested file before it ingests, and flushes in
// order. The locals' files thus put the ingest behind every earlier batch that wrote them (R2).
func (f *fileSet) ingest(excise pebble.KeyRange, locals []Local) error {
	err := f.addLocals(locals)
	for err == nil && len(f.open) > 0 {
		err = f.finish(f.open[0])
	}
	if err != nil {
		return err
	}
	if excise.Valid() {
		_, err = f.e.db.IngestAndExcise(context.Background(), f.paths, nil, nil, excise)
	} else {
		err = f.e.db.Ingest(context.Background(), f.paths)
	}
	if err == nil {
		f.paths = nil // Pebble has moved them
	}
	return err
}

// addLocals gives each local a file, since one for all would overlap other ranges' in the memtable.
func (f *fileSet) addLocals(locals []Local) error {
	for i, l := range locals {
		// As in a batch, the last write to a name wins.
		if slices.ContainsFunc(locals[i+1:], func(later Local) bool { return bytes.Equal(later.Name, l.Name) }) {
			continue
		}
		w, err := f.create()
		if err != nil {
			return err
		}
		if key := appendLocalKey(nil, l.Name); l.Value == nil {
			err = w.Delete(key)
		} else {
			err = w.Set(key, l.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// flushLocals flushes ahead of an ingest if its locals seem to be in a memtable. Pebble would do so
// anyway, but unpaced, and with all writers waiting.
func (e *Engine) flushLocals(locals []Local) error {
	durable, err := e.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return err
	}
	unflushed := slices.ContainsFunc(locals, func(l Local) bool {
		// An error is left for the ingest to meet, since this is only a guess.
		stored, _ := valueAt(durable, appendLocalKey(nil, l.Name))
		current, _ := e.Local(l.Name)
		return !bytes.Equal(stored, current)
	})
	if err := durable.Close(); err != nil || !unflushed {
		return err
	}
	return e.sharedFlush(1)
}
