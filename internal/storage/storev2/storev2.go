// Package storev2 reads what the first release stored, which is a Pebble database, and moves it to package lsm.
package storev2

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/cockroachkvs"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
)

func pebbleOptions(disk vfs.FS, log *slog.Logger) *pebble.Options {
	comparer := cockroachkvs.Comparer
	comparer.Name = "waybill.store.v2"
	p := &pebble.Options{
		FS:                          orderedMarkers{disk},
		Logger:                      pebbleLogger{log},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Comparer:                    &comparer,
		KeySchema:                   cockroachkvs.KeySchema.Name,
		KeySchemas:                  sstable.MakeKeySchemas(&cockroachkvs.KeySchema),
		DisableWAL:                  true,
		DisableAutomaticCompactions: true,
		DisableTableStats:           true,
		ErrorIfNotExists:            true,
		// By default Pebble ends the process. The read that met the damage fails instead.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	// With Pebble's log off, an excise that was queued behind a memtable would not be durable.
	p.Experimental.DisableIngestAsFlushable = func() bool { return true }
	p.EnsureDefaults()
	return p
}

// splitKey returns a stored key without the zero byte that ended it, and the timestamp after that, if any. Keys keep
// their order without it.
func splitKey(stored []byte) (key []byte, ts uint64, err error) {
	const suffixBytes = 9
	switch n := len(stored); {
	case n >= 2 && stored[n-1] == 0:
		return stored[:n-1], 0, nil
	case n >= 2+suffixBytes && stored[n-1] == suffixBytes:
		return stored[:n-suffixBytes-1], binary.BigEndian.Uint64(stored[n-suffixBytes:]), nil
	default:
		return nil, 0, api.Errorf(api.Code_DAMAGED, "the stored key %.64q is malformed", stored)
	}
}

// ReadTable visits the entries of a table in one of the first release's log entries.
func ReadTable(content []byte, visit func(key []byte, ts uint64, value []byte)) (err error) {
	defer func() { err = coded(err) }()
	r, err := sstable.NewMemReader(content, pebbleOptions(vfs.NewMem(), nil).MakeReaderOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	it, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for kv := it.First(); kv != nil; kv = it.Next() {
		key, ts, malformed := splitKey(kv.K.UserKey)
		value, _, err := kv.Value(nil)
		if err := errors.Join(malformed, err); err != nil {
			return err
		}
		visit(key, ts, value)
	}
	return it.Error()
}

func coded(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist) {
		return api.Errorf(api.Code_DAMAGED, "%v", err)
	}
	return err
}

type pebbleLogger struct{ log *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it no longer knows what is on disk.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	panic(fmt.Sprintf(format, args...))
}
