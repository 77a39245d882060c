package main

import (
	"context"
	"errors"
	"maps"
	"sync/atomic"
	"time"

	"github.com/pingcap/go-ycsb/pkg/util"

	"github.com/tallowmere/waybill"
)

const requestTimeout = 30 * time.Second

// binding is go-ycsb's ycsb.DB over the public client. A record is one row, at TABLE/KEY.
type binding struct {
	db    *waybill.DB
	codec *util.RowCodec

	// go-ycsb goes on after an error, so the binding keeps the first.
	failure       atomic.Pointer[error]
	done, unfound atomic.Int64
}

func rowKey(table, key string) []byte { return []byte(table + "/" + key) }

// do runs and counts one operation. As with go-ycsb's other bindings, an absent record is no error:
// its Zipfian generator can pick a key that was never inserted.
func (b *binding) do(ctx context.Context, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	b.done.Add(1)
	err := operation(ctx)
	if errors.Is(err, waybill.ErrNotFound) {
		b.unfound.Add(1)
		return nil
	}
	if err != nil {
		b.failure.CompareAndSwap(nil, &err)
	}
	return err
}

func (b *binding) Read(ctx context.Context, table, key string, fields []string) (record map[string][]byte, err error) {
	err = b.do(ctx, func(ctx context.Context) error {
		value, err := b.db.Get(ctx, rowKey(table, key))
		if err == nil {
			record, err = b.codec.Decode(value, fields)
		}
		return err
	})
	return record, err
}

func (b *binding) Scan(ctx context.Context, table, first string, count int, fields []string) (records []map[string][]byte, err error) {
	rest := waybill.Span{From: rowKey(table, first), To: waybill.Prefix(rowKey(table, "")).To}
	err = b.do(ctx, func(ctx context.Context) error {
		for row, err := range b.db.Scan(ctx, rest, waybill.Limit(count)) {
			if err != nil {
				return err
			}
			record, err := b.codec.Decode(row.Value, fields)
			if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	})
	return records, err
}

// Update changes some of a record's fields, in a transaction so that it loses no change to the others.
func (b *binding) Update(ctx context.Context, table, key string, changes map[string][]byte) error {
	change := func(tx *waybill.Tx) error {
		value, err := tx.GetForUpdate(rowKey(table, key))
		if err != nil {
			return err
		}
		record, err := b.codec.Decode(value, nil)
		if err != nil {
			return err
		}
		maps.Copy(record, changes)
		if value, err = b.codec.Encode(nil, record); err != nil {
			return err
		}
		return tx.Put(rowKey(table, key), value)
	}
	return b.do(ctx, func(ctx context.Context) error {
		_, err := b.db.Update(ctx, change)
		return err
	})
}

func (b *binding) Insert(ctx context.Context, table, key string, record map[string][]byte) error {
	return b.do(ctx, func(ctx context.Context) error {
		value, err := b.codec.Encode(nil, record)
		if err == nil {
			_, err = b.db.Put(ctx, rowKey(table, key), value)
		}
		return err
	})
}

func (b *binding) Delete(ctx context.Context, table, key string) error {
	return b.do(ctx, func(ctx context.Context) error {
		_, err := b.db.Delete(ctx, rowKey(table, key))
		return err
	})
}

func (b *binding) InitThread(ctx context.Context, _, _ int) context.Context { return ctx }

func (b *binding) CleanupThread(context.Context) {}

// Close leaves the client open for the next workload.
func (b *binding) Close() error { return nil }
