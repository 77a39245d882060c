package kv

import (
	"bytes"
	"strconv"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Add adds delta to a counter without reading it (X13).
func (tx *Tx) Add(key []byte, delta int64) error {
	w := &wire.Write{Key: key, Kind: wire.Write_ADD, Delta: delta, Commutes: true}
	if i := tx.writes.find(key); i >= 0 && tx.err == nil {
		if earlier := tx.writes.list[i]; earlier.Kind == wire.Write_ADD {
			_, tx.err = (&wire.Row{Key: key, Value: strconv.AppendInt(nil, earlier.Delta, 10)}).Plus(delta)
			w.Delta += earlier.Delta
		} else {
			w = &wire.Write{Key: key}
			w.Value, tx.err = writtenRow(earlier).Plus(delta)
		}
	}
	tx.adds = true
	return tx.write(w)
}

// written returns the i-th write as the transaction reads it. An add takes a read of its counter, and becomes a put.
func (tx *Tx) written(i int, lock bool) (*wire.Row, error) {
	if w := tx.writes.list[i]; w.Kind == wire.Write_ADD {
		stored, err := tx.fetch(w.Key, lock, false)
		if err != nil {
			return nil, err
		}
		put := &wire.Write{Key: w.Key}
		put.Value, tx.err = stored.Plus(w.Delta)
		if err := tx.write(put); err != nil {
			return nil, err
		}
	}
	return writtenRow(tx.writes.list[i]), nil
}

// sumIn makes puts of the adds in a span that is about to be scanned.
func (tx *Tx) sumIn(s span.Span) (err error) {
	for i := 0; tx.adds && i < len(tx.writes.list) && err == nil; i++ {
		if w := tx.writes.list[i]; w.Kind == wire.Write_ADD && s.Contains(w.Key) {
			_, err = tx.written(i, false)
		}
	}
	return err
}

// unshareRead notes, before the commit, that an add to a key which the transaction has read commutes with nothing.
func (tx *Tx) unshareRead() {
	if !tx.adds {
		return
	}
	read := tx.snapshot.set()
	for _, w := range tx.writes.list {
		w.Commutes = w.Commutes && len(read.Gaps(span.Key(w.Key))) > 0 && !bytes.Equal(w.Key, tx.early.GetKey())
	}
}
