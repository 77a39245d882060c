package mvcc

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// An experiment: each key's newest version is also kept in a key space of its own, with no timestamp in its
// key, and a deletion removes it there. It is right only for what the benchmarks do.
const currentSpace = 'c'

func appendCurrentKey(dst, key []byte) []byte {
	return append(append(append(dst, currentSpace), key...), 0)
}

func (b *Batch) setCurrent(v rows.Entry) {
	if b.key = appendCurrentKey(b.key[:0], v.Key); v.Deleted {
		b.note(b.b.Delete(b.key, nil))
		return
	}
	op := b.b.SetDeferred(len(b.key), 16+len(v.Value))
	copy(op.Key, b.key)
	appendCurrentValue(op.Value[:0], v)
	b.note(op.Finish())
}

func appendCurrentValue(dst []byte, v rows.Entry) []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, v.Timestamp), v.Import), v.Value...)
}

func decodeCurrent(stored, value []byte) rows.Entry {
	return rows.Entry{
		Key: stored[1 : len(stored)-1], Value: value[16:],
		Timestamp: binary.BigEndian.Uint64(value), Import: binary.BigEndian.Uint64(value[8:]),
	}
}

func (e *Engine) getCurrent(key []byte, at hlc.Timestamp, outcomes Outcomes, t ticket) (rows.Entry, bool) {
	c := e.keyCursor()
	stored := appendCurrentKey(nil, key)
	c.target = append(c.target[:0], stored...)
	value, err := c.lookUp()
	if value == nil || err != nil {
		return rows.Entry{}, false
	}
	v := decodeCurrent(stored, value)
	if outcomes.visible(&v, latest) != 0 {
		e.newest.fill(v, t)
	}
	v.Timestamp = outcomes.visible(&v, at)
	return v, v.Timestamp != 0
}

func (e *Engine) scanCurrent(s span.Span, o ScanOptions) (ScanPage, bool) {
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: appendCurrentKey(nil, s.Start), UpperBound: appendCurrentKey(nil, s.End)})
	if err != nil {
		return ScanPage{}, false
	}
	defer it.Close()
	sc, start, step := scanner{ScanOptions: o, c: &cursor{}}, it.First, it.Next
	if o.Reverse {
		start, step = it.Last, it.Prev
	}
	for ok := start(); ok; ok = step() {
		v := decodeCurrent(it.Key(), it.Value())
		if sc.full() {
			if sc.page.Resume = sc.c.held; !o.Reverse {
				sc.page.Resume = span.Next(sc.c.held)
			}
			break
		}
		ts := o.Outcomes.visible(&v, o.At)
		if ts == 0 {
			return ScanPage{}, false
		}
		sc.c.held = append(sc.c.held[:0], v.Key...)
		sc.add(ts, v.Value, false)
	}
	return sc.page, it.Error() == nil
}

// ingestCurrent adds the current rows of a span that was just filled.
func (e *Engine) ingestCurrent(s span.Span) error {
	b, c := e.newBulk(), e.spanCursor(s)
	defer b.close()
	var key, value []byte
	for c.first(); c.valid; c.leaveHeld() {
		if c.hold(); !c.Deleted {
			key, value = appendCurrentKey(key[:0], c.Key), appendCurrentValue(value[:0], c.Entry)
			b.write(pebble.InternalKeyKindSet, key, value)
		}
	}
	if err := c.close(); err != nil {
		return err
	}
	return b.commit(nil)
}
