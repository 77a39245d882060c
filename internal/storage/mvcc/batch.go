package mvcc

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// Local is a value that belongs to the store. A nil Value deletes it.
type Local struct{ Name, Value []byte }

// Batch is writes that take effect together. It copies its arguments. Reads do not see it until it
// is committed.
type Batch struct {
	e   *Engine
	b   *pebble.Batch
	key []byte
	err error
}

var errNoTimestamp = api.Errorf(api.Code_INTERNAL, "a version needs a timestamp")

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{e: e, b: e.db.NewBatch()} }

// Put writes a version of key.
func (b *Batch) Put(key []byte, ts hlc.Timestamp, value []byte) {
	b.addVersion(rows.Entry{Key: key, Timestamp: ts, Value: value})
}

// Delete writes a version that deletes key.
func (b *Batch) Delete(key []byte, ts hlc.Timestamp) {
	b.addVersion(rows.Entry{Key: key, Timestamp: ts, Deleted: true})
}

func (b *Batch) addVersion(v rows.Entry) {
	if v.Timestamp == 0 {
		b.note(errNoTimestamp)
		return
	}
	op := b.b.SetDeferred(versionKeyLen(v.Key), 1+len(v.Value))
	appendVersionKey(op.Key[:0], v.Key, v.Timestamp)
	appendVersionValue(op.Value[:0], v)
	b.note(op.Finish())
}

// SetRecord writes a record of the range that holds key.
func (b *Batch) SetRecord(kind uint32, key, id, value []byte) {
	b.key = appendRecordKey(b.key[:0], kind, key, id)
	b.note(b.b.Set(b.key, value, nil))
}

// DeleteRecord removes a record, if it exists.
func (b *Batch) DeleteRecord(kind uint32, key, id []byte) {
	b.key = appendRecordKey(b.key[:0], kind, key, id)
	b.note(b.b.Delete(b.key, nil))
}

// SetLocal writes or deletes a local.
func (b *Batch) SetLocal(l Local) {
	b.key = appendLocalKey(b.key[:0], l.Name)
	if l.Value == nil {
		b.note(b.b.Delete(b.key, nil))
	} else {
		b.note(b.b.Set(b.key, l.Value, nil))
	}
}

func (b *Batch) note(err error) { b.err = cmp.Or(b.err, err) }

// Empty reports whether there is nothing to commit.
func (b *Batch) Empty() bool { return b.b.Empty() && b.err == nil }

// Commit applies the writes atomically, without waiting for the disk, and empties the batch.
func (b *Batch) Commit() error {
	err := b.err
	if err == nil && !b.b.Empty() {
		written := b.b.Repr()
		if err = b.b.Commit(pebble.NoSync); err == nil {
			err = b.e.announce(written)
		}
	}
	b.b.Reset()
	b.err = nil
	return diskError("writing to the store", err)
}

// Close drops whatever was not committed, and ends the batch's use.
func (b *Batch) Close() {
	_ = b.b.Close() // fails only if closed before
}

// announce tells the cache of the versions in a committed batch.
func (e *Engine) announce(written []byte) error {
	var versions int64
	for r := batchrepr.Read(written); ; {
		kind, key, value, ok, err := r.Next()
		if !ok {
			e.flushes.versions.Add(versions)
			return err
		}
		if kind == pebble.InternalKeyKindSet && key[0] == versionSpace {
			v, err := decodeVersion(key, value)
			if err != nil {
				return err
			}
			e.newest.wrote(v)
			versions++
		}
	}
}
