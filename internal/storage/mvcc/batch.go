package mvcc

import (
	"bytes"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Local is a value that belongs to the store. A nil Value deletes it.
type Local struct{ Name, Value []byte }

// Fits reports whether the engine can store the local.
func (l Local) Fits() bool { return entry.Size(1+len(l.Name), len(l.Value)) <= entry.MaxBytes }

// Batch is writes that take effect together. It copies its arguments. Reads do not see it until it
// is committed.
type Batch struct {
	e         *Engine
	b         lsm.Batch
	key, head []byte
	err       error
}

var errNoTimestamp = api.Errorf(api.Code_INTERNAL, "a version needs a timestamp")

// NewBatch returns an empty batch.
func (e *Engine) NewBatch() *Batch { return &Batch{e: e} }

var bulkBatches = sync.Pool{New: func() any { return new(Batch) }}

// bulkBatch returns an empty batch that may have the memory of an earlier one. The caller must recycle it.
func (e *Engine) bulkBatch() *Batch {
	b := bulkBatches.Get().(*Batch)
	b.e = e
	return b
}

func (b *Batch) recycle() {
	b.Close()
	b.e = nil
	bulkBatches.Put(b)
}

// Put writes a version of key.
func (b *Batch) Put(key []byte, ts hlc.Timestamp, value []byte) {
	b.Write(key, ts, value, false, nil)
}

// Delete writes a version that deletes key.
func (b *Batch) Delete(key []byte, ts hlc.Timestamp) {
	b.Write(key, ts, nil, true, nil)
}

// Write is Put or Delete for a version that may have an author.
func (b *Batch) Write(key []byte, ts hlc.Timestamp, value []byte, deleted bool, author []byte) {
	head, value := appendUntagged(b.head[:0], value, deleted, author)
	b.addVersion(key, ts, head, value)
}

// appendUntagged returns the head and the value that are stored for a version of no import.
func appendUntagged(dst, value []byte, deleted bool, author []byte) (_, _ []byte) {
	var flags byte
	if deleted {
		flags, value = deletedFlag, nil
	}
	return appendAuthor(append(dst, flags), len(dst), author), value
}

// addVersion writes a version whose stored value starts with head.
func (b *Batch) addVersion(key []byte, ts hlc.Timestamp, head, value []byte) {
	if ts == 0 {
		b.err = errNoTimestamp
		return
	}
	b.key, b.head = appendVersionKey(b.key[:0], key), head
	b.b.Set(b.key, ts, head, value)
}

// eraseVersion physically removes a version.
func (b *Batch) eraseVersion(key []byte, ts hlc.Timestamp) {
	b.key = appendVersionKey(b.key[:0], key)
	b.b.Erase(b.key, ts)
}

// SetRecord writes a record of the range that holds key.
func (b *Batch) SetRecord(kind uint32, key, id, value []byte) {
	b.key = appendRecordKey(b.key[:0], kind, key, id)
	b.b.Set(b.key, 0, value)
}

// DeleteRecord removes a record, if it exists.
func (b *Batch) DeleteRecord(kind uint32, key, id []byte) {
	b.key = appendRecordKey(b.key[:0], kind, key, id)
	b.b.Erase(b.key, 0)
}

// SetLocal writes or deletes a local.
func (b *Batch) SetLocal(l Local) {
	if b.key = appendLocalKey(b.key[:0], l.Name); l.Value == nil {
		b.b.Erase(b.key, 0)
	} else {
		b.b.Set(b.key, 0, l.Value)
	}
}

func (b *Batch) setLocals(locals []Local) *Batch {
	for _, l := range locals {
		b.SetLocal(l)
	}
	return b
}

// Empty reports whether there is nothing to commit.
func (b *Batch) Empty() bool { return b.b.Empty() && b.err == nil }

// Commit applies the writes atomically, without waiting for the disk, and empties the batch.
func (b *Batch) Commit() error { return b.commitBy(b.e.db.Commit) }

// commitBulk is Commit with some locals, for a change that may be large.
func (b *Batch) commitBulk(locals []Local) error {
	// The entries of a block of tiny rows take so many times its size.
	const mostGrowth = 4
	b.setLocals(locals)
	if b.b.Len() < mostGrowth*b.e.opts.BulkBytes {
		return b.Commit()
	}
	return b.commitBy(b.e.db.CommitApart)
}

func (b *Batch) commitBy(commit func(*lsm.Batch) error) error {
	defer b.Close()
	err := b.err
	if err == nil {
		err = commit(&b.b)
	}
	if err == nil {
		err = b.e.announce(&b.b)
	}
	return diskError("writing to the store", err)
}

// Close drops whatever was not committed.
func (b *Batch) Close() {
	b.b.Reset()
	b.err = nil
}

// announce tells the caches of the versions in a committed batch.
func (e *Engine) announce(written *lsm.Batch) error {
	var group [fetchedAtOnce]rows.Entry
	var samples [][]byte
	n := 0
	for stored := range written.All() {
		if stored.Erasure() || stored.Key()[0] != versionSpace {
			continue
		}
		v := &group[n]
		if err := decodeVersion(v, stored); err != nil {
			return err
		}
		e.dead.wrote(v.Key)
		if v.Deleted && v.Import == 0 {
			if picked := e.deletions.sample(); picked {
				samples = append(samples, bytes.Clone(v.Key))
			}
		}
		n++
		if n == len(group) {
			e.newest.wrote(group[:]...)
			n = 0
		}
	}
	e.newest.wrote(group[:n]...)
	// A search that began sooner could find keys that the loop would then take out again.
	if len(samples) > 0 {
		e.searchAround(samples...)
	}
	return nil
}
