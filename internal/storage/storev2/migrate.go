package storev2

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

const (
	// movedName names a file that says that all data has been moved. It tells a database that was removed
	// afterwards from one that was lost.
	movedName = "MIGRATED"
	// A step moves this many times the tree's BufferBytes.
	buffersPerStep = 8
)

// Migrate moves the database in o.Dir to a tree in the same directory. It moves a step at a time and frees
// each step's space, so it needs little more than the data has. After a crash or an error it goes on where it was.
func Migrate(o lsm.Options) error {
	moved := o.FS.PathJoin(o.Dir, movedName)
	_, err := o.FS.Stat(moved)
	if errors.Is(err, fs.ErrNotExist) {
		if err = coded(moveAll(o)); err == nil {
			err = statefile.Write(o.FS, moved, 1, nil)
		}
	}
	if err != nil {
		return err
	}
	names, err := o.FS.List(o.Dir)
	for _, name := range names {
		if name != movedName && !lsm.Owns(name) {
			err = errors.Join(err, o.FS.RemoveAll(o.FS.PathJoin(o.Dir, name)))
		}
	}
	return errors.Join(err, statefile.SyncDir(o.FS, o.Dir))
}

func moveAll(o lsm.Options) (err error) {
	from, err := pebble.Open(o.Dir, pebbleOptions(o.FS, o.Logger))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, from.Close()) }()
	to, err := lsm.Open(o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, to.Close()) }()
	for {
		keys, err := copyStep(from, to, buffersPerStep*o.BufferBytes)
		if err != nil || keys.Start == nil {
			return err
		}
		// A crash before this only has the same keys copied again.
		if err := from.Excise(context.Background(), pebble.KeyRange{Start: span.Next(keys.Start), End: span.Next(keys.End)}); err != nil {
			return err
		}
		o.Logger.Info("migrating the store's rows", "bytes_written", to.Metrics().TableBytes)
	}
}

// copyStep durably copies the first keys that are left, and returns their span. That has no start if none is left.
func copyStep(from *pebble.DB, to *lsm.DB, room int64) (keys span.Span, err error) {
	it, err := from.NewIter(nil)
	if err != nil {
		return keys, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	tables := to.NewBuilder()
	defer tables.Discard()
	keys.End = lsm.Everything.End
	var last entry.Entry
	for it.First(); it.Valid(); it.Next() {
		key, ts, malformed := splitKey(it.Key())
		value, err := it.ValueAndErr()
		if err := errors.Join(malformed, err); err != nil {
			return keys, err
		}
		if last == nil {
			keys.Start = bytes.Clone(key)
		} else if room <= 0 && !bytes.Equal(key, last.Key()) {
			keys.End = bytes.Clone(key)
			break
		}
		last = entry.Append(last[:0], key, ts, value)
		if err := tables.Add(last); err != nil {
			return keys, err
		}
		room -= int64(len(last))
	}
	if it.Error() != nil || last == nil {
		return span.Span{}, it.Error()
	}
	return keys, to.Replace([]span.Span{keys}, tables, &lsm.Batch{})
}
