package mvcc

import (
	"cmp"
	"math"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Record is Reads.Record.
func (e *Engine) Record(kind uint32, key, id []byte) ([]byte, error) {
	return e.Reads(false).Record(kind, key, id)
}

// Record returns a record's value, or nil if it does not exist.
func (r Reads) Record(kind uint32, key, id []byte) ([]byte, error) {
	view := r.e.db.Pin()
	view.Brief = r.brief
	defer view.Close()
	return valueAt(view, appendRecordKey(make([]byte, 0, recordPrefix+len(key)+2+len(id)), kind, key, id))
}

// Local returns a local's value, or nil if it does not exist.
func (e *Engine) Local(name []byte) ([]byte, error) {
	return e.Reads(false).Local(name)
}

// Local is Engine.Local.
func (r Reads) Local(name []byte) ([]byte, error) {
	view := r.e.db.Pin()
	view.Brief = r.brief
	defer view.Close()
	return valueAt(view, appendLocalKey(nil, name))
}

// valueAt returns a copy of the value of a stored key that has no timestamp, or nil.
func valueAt(view lsm.View, key []byte) (value []byte, err error) {
	it := view.Find(key, false)
	if stored := it.Version(0); stored != nil {
		value = append([]byte{}, stored.Value()...)
	}
	return value, diskError("reading the store", it.Close())
}

// Locals calls visit for each local whose name has the prefix, in order. It stops at visit's first
// error, and returns that as it is.
func (e *Engine) Locals(prefix []byte, visit func(name, value []byte) error) error {
	view := e.db.Pin()
	defer view.Close()
	return localsIn(view, prefix, visit)
}

func localsIn(view lsm.View, prefix []byte, visit func(name, value []byte) error) error {
	return walk(view, span.Prefix(appendLocalKey(nil, prefix)), func(stored entry.Entry) error {
		return visit(stored.Key()[1:], stored.Value())
	})
}

// Records calls visit for each record of a kind under the keys in s, by key and then by ID. It stops
// at visit's first error, and returns that as it is.
func (e *Engine) Records(kind uint32, s span.Span, visit func(key, id, value []byte) error) error {
	view := e.db.Pin()
	defer view.Close()
	var key, id []byte
	return walk(view, recordBounds(kind, s), func(stored entry.Entry) (err error) {
		if key, id, err = decodeRecordKey(key[:0], stored.Key()); err != nil {
			return err
		}
		return visit(key, id, stored.Value())
	})
}

// DropRecords removes all records of the kinds in [fromKind, toKind), under every key, at a cost that
// does not depend on their number. It is atomic with the locals.
func (e *Engine) DropRecords(fromKind, toKind uint32, locals ...Local) error {
	kinds := span.Span{Start: appendRecordBound(nil, fromKind, nil), End: appendRecordBound(nil, toKind, nil)}
	view := e.db.Pin()
	it := view.Scan(kinds, 0)
	found := it.SeekGE(kinds.Start)
	err := it.Close()
	view.Close()
	b := e.NewBatch().setLocals(locals)
	if !found && err == nil {
		return b.Commit()
	}
	return diskError("dropping records", e.db.Replace([]span.Span{kinds}, e.db.NewBuilder(), &b.b))
}

// walk visits the entries under some stored keys.
func walk(view lsm.View, keys span.Span, visit func(entry.Entry) error) (err error) {
	it := view.Scan(keys, 0)
	for found := it.SeekGE(keys.Start); found && err == nil; found = it.Next() {
		err = visitKey(it, visit)
	}
	return cmp.Or(err, diskError("reading the store", it.Close()))
}

// visitKey visits the entries of the key that an iterator is at.
func visitKey(it *lsm.Iterator, visit func(entry.Entry) error) error {
	for stored := it.Version(latest); stored != nil; stored = it.Version(stored.Timestamp() - 1) {
		if err := visit(stored); err != nil || stored.Timestamp() == 0 {
			return err
		}
	}
	return nil
}

// storedSpans returns, in order, where the records and versions of the keys in s are stored.
func storedSpans(view lsm.View, s span.Span) (stored []span.Span, err error) {
	it := view.Scan(span.Prefix([]byte{recordSpace}), 0)
	for kind := uint64(0); kind <= math.MaxUint32; {
		records := recordBounds(uint32(kind), s)
		if !it.SeekGE(records.Start) {
			break
		}
		if len(it.Key()) <= recordPrefix {
			err = errMalformed(it.Key())
			break
		}
		if records.Contains(it.Key()) {
			stored = append(stored, records)
		}
		kind = max(kind+1, uint64(recordKind(it.Key())))
	}
	return append(stored, versionBounds(s)), diskError("reading the store", cmp.Or(it.Close(), err))
}

// StrictKinds is the number of kinds whose records never outlast their range's replacement. Those of higher kinds may,
// in a damaged store, so they must stay true for good.
const StrictKinds = 16

// strictSpans stands in for storedSpans where that cannot be read.
func strictSpans(s span.Span) (stored []span.Span) {
	for kind := range uint32(StrictKinds) {
		stored = append(stored, recordBounds(kind, s))
	}
	return append(stored, versionBounds(s))
}
