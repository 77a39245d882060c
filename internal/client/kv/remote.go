package kv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// This file has what a node needs to act for another program.

const (
	maxManyKeys = 10_000
	// A value of up to smallValue is read before there is room for it, which spares most a second read.
	smallValue = 512
)

// CheckMany refuses a get, for another program, of too many keys or bytes of values.
func CheckMany(keys, valueBytes int) error {
	if keys > maxManyKeys || valueBytes > api.MaxTxnBytes {
		return api.Errorf(api.Code_INVALID, "the get is over the limit of %d keys, or of 16 MiB of values; split it, and read the parts as of one time", maxManyKeys)
	}
	return nil
}

// ReadManyFor is ReadFor for several users' keys, in one snapshot. It reads no large value until makeRoom has taken the rows' size.
func (db *DB) ReadManyFor(ctx context.Context, bare [][]byte, at hlc.Timestamp, makeRoom func(bytes int) error) (_ []*api.KeyValue, _ hlc.Timestamp, err error) {
	if err := CheckMany(len(bare), 0); err != nil {
		return nil, 0, err
	}
	wanted := make([][]byte, len(bare))
	for i, key := range bare {
		wanted[i] = keys.User(key)
		if err := checkKey(wanted[i]); err != nil {
			return nil, 0, err
		}
	}
	if at != 0 {
		rows, err := db.readWithin(ctx, wanted, at, makeRoom)
		return rows, at, err
	}
	if at, err = db.observeKeys(ctx, wanted); err != nil {
		return nil, 0, err
	}
	rows, err := db.readWithin(WithPresentTime(ctx), wanted, at, makeRoom)
	return rows, at, ifAhead(err, at)
}

// observeKeys is observe with about one request for each of the keys' ranges.
func (db *DB) observeKeys(ctx context.Context, wanted [][]byte) (hlc.Timestamp, error) {
	groups, err := db.byRange(ctx, slices.SortedFunc(slices.Values(wanted), bytes.Compare))
	if err != nil {
		return 0, err
	}
	spans := make([]span.Span, len(groups))
	for i, group := range groups {
		spans[i] = span.Span{Start: group[0], End: span.Next(group[len(group)-1])}
	}
	return db.observe(ctx, false, spans...)
}

func (db *DB) readWithin(ctx context.Context, wanted [][]byte, at hlc.Timestamp, makeRoom func(bytes int) error) ([]*api.KeyValue, error) {
	rows, sizes := make([]*api.KeyValue, len(wanted)), make([]int, len(wanted))
	read := func(ctx context.Context, i, room int) error {
		row, _, err := db.ReadFor(ctx, wanted[i], at, uint32(room))
		if err == nil {
			rows[i], sizes[i] = PublicRow(row), len(row.Value)
		}
		return err
	}
	err := inParallel(ctx, len(wanted), fanOut, func(ctx context.Context, i int) error {
		err := read(ctx, i, smallValue)
		if size, short := errors.AsType[wire.WantsRoom](err); short {
			sizes[i], err = int(size), nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var large []int
	keyBytes, valueBytes := 0, 0
	for i, size := range sizes {
		keyBytes, valueBytes = keyBytes+len(wanted[i]), valueBytes+size
		if rows[i] == nil {
			large = append(large, i)
		}
	}
	if err := CheckMany(len(wanted), valueBytes); err != nil {
		return nil, err
	}
	if err := makeRoom(keyBytes + valueBytes); err != nil {
		return nil, err
	}
	return rows, inParallel(ctx, len(large), fanOut, func(ctx context.Context, i int) error { return read(ctx, large[i], 0) })
}

// OnePage is the first page of Pages, and reads none ahead. rest is the keys that the scan has yet to pass, and is empty at its end.
func (db *DB) OnePage(ctx context.Context, s span.Span, o ScanOptions) (_ Page, rest span.Span, err error) {
	c, err := newCursor(s, o)
	if err != nil {
		return Page{}, rest, err
	}
	if c.done() {
		_, at, err := db.Read(ctx, span.Next(s.Start[:1]), o.At) // No rows, but the time must be covered.
		return Page{At: at}, rest, err
	}
	resp, err := db.snapshotPage(ctx, &c, o.At)
	// Each of the caller's pages may look like a scan's first, and they must not all be short.
	if err == nil && !c.long && len(resp.Rows) == shortRows && c.left > shortRows && len(resp.Resume) > 0 {
		c.long = true
		resp, err = db.snapshotPage(ctx, &c, o.At)
	}
	if err != nil {
		if o.At == 0 {
			err = ifAhead(err, 0)
		}
		return Page{}, rest, err
	}
	c.pass(resp)
	c.left -= len(resp.Rows)
	if !c.done() {
		rest = c.rest
	}
	return Page{Rows: resp.Rows, At: cmp.Or(o.At, resp.Timestamp)}, rest, nil
}

// Name returns the transaction's ID before it has written. If it has none yet, its outcome will be kept beside key.
func (tx *Tx) Name(key []byte) (string, error) {
	if err := checkKey(key); err != nil {
		return "", err
	}
	if tx.id == nil {
		tx.id = tx.db.newID(key)
	}
	return tx.db.shownID("", tx.id), nil
}

// HoldsUpOthers reports whether others are known to queue for one of the transaction's locks.
func (tx *Tx) HoldsUpOthers() bool { return tx.urgent }

// Written returns how many keys the transaction has written, and the bytes of those and of their last values.
func (tx *Tx) Written() (rows, bytes int) { return len(tx.writes.list), tx.writes.bytes }
