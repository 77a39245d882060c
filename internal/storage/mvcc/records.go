package mvcc

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/waybill/internal/base/span"
)

// Record returns a record's value, or nil if it does not exist.
func (e *Engine) Record(kind uint32, key, id []byte) ([]byte, error) {
	// Most lookups miss, and unlike a cursor, Pebble's Get does not use the last level's filters.
	c := e.keyCursor()
	c.target = appendRecordKey(c.target[:0], kind, key, id)
	return c.lookUp()
}

// Local returns a local's value, or nil if it does not exist.
func (e *Engine) Local(name []byte) ([]byte, error) {
	c := e.keyCursor()
	c.target = appendLocalKey(c.target[:0], name)
	return c.lookUp()
}

// lookUp returns the value stored under c.target, and closes the cursor.
func (c *cursor) lookUp() (value []byte, err error) {
	if c.err == nil {
		value, c.err = valueAt(c.it, c.target)
	}
	return value, c.close()
}

// valueAt returns a copy of the value of a stored key that has no timestamp, or nil.
func valueAt(it *pebble.Iterator, stored []byte) ([]byte, error) {
	if !it.SeekPrefixGE(stored) {
		return nil, it.Error()
	}
	value, err := it.ValueAndErr()
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), nil
}

// Locals calls visit for each local whose name has the prefix, in order. It stops at visit's first
// error, and returns that as it is.
func (e *Engine) Locals(prefix []byte, visit func(name, value []byte) error) error {
	names := span.Prefix(append([]byte{localSpace}, prefix...))
	return e.withIterator(func(it *pebble.Iterator) error {
		return walk(it, append(names.Start, 0), append(names.End, 0), func(stored, value []byte) error {
			return visit(stored[1:len(stored)-1], value)
		})
	})
}

// Records calls visit for each record of a kind under the keys in s, by key and then by ID. It stops
// at visit's first error, and returns that as it is.
func (e *Engine) Records(kind uint32, s span.Span, visit func(key, id, value []byte) error) error {
	var key, id []byte
	return e.withIterator(func(it *pebble.Iterator) error {
		from, to := recordBounds(kind, s)
		return walk(it, from, to, func(stored, value []byte) (err error) {
			if key, id, err = decodeRecordKey(key[:0], stored); err != nil {
				return err
			}
			return visit(key, id, value)
		})
	})
}

// DropRecords removes all records of the kinds in [fromKind, toKind), under every key, at a cost that
// does not depend on their number. It is one batch with the locals.
func (e *Engine) DropRecords(fromKind, toKind uint32, locals ...Local) error {
	b := e.NewBatch()
	defer b.Close()
	if fromKind < toKind {
		b.note(b.b.DeleteRange(appendRecordBound(nil, fromKind, nil), appendRecordBound(nil, toKind, nil), nil))
	}
	for _, l := range locals {
		b.SetLocal(l)
	}
	return b.Commit()
}

func recordBounds(kind uint32, s span.Span) (from, to []byte) {
	return appendRecordBound(nil, kind, s.Start), appendRecordBound(nil, kind, s.End)
}

func (e *Engine) withIterator(use func(*pebble.Iterator) error) error {
	it, err := e.db.NewIter(nil)
	if err != nil {
		return diskError("reading the store", err)
	}
	err = use(it)
	return cmp.Or(err, diskError("reading the store", it.Close()))
}

// walk visits the stored entries in [from, to), where neither bound has a timestamp.
func walk(it *pebble.Iterator, from, to []byte, visit func(stored, value []byte) error) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	it.SetBounds(from, to)
	for it.First(); it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			return diskError("reading the store", err)
		}
		if err := visit(it.Key(), value); err != nil {
			return err
		}
	}
	return diskError("reading the store", it.Error())
}

// recordKinds returns the kinds that have records under the keys in s, in order.
func recordKinds(it *pebble.Iterator, s span.Span) (kinds []uint32, err error) {
	it.SetBounds([]byte{recordSpace, 0}, []byte{recordSpace + 1, 0})
	for kind := uint64(0); kind <= math.MaxUint32; {
		from, to := recordBounds(uint32(kind), s)
		if !it.SeekGE(from) {
			break
		}
		if len(it.Key()) <= recordPrefix {
			return nil, errMalformed(it.Key())
		}
		if bytes.Compare(it.Key(), to) < 0 {
			kinds = append(kinds, uint32(kind))
		}
		kind = max(kind+1, uint64(recordKind(it.Key())))
	}
	return kinds, diskError("reading the store", it.Error())
}
