package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

var errRefused = errors.New("refused")

// fake is a serial multi-version store. Its fields plant wrong behaviour, and are set between requests.
type fake struct {
	mu    sync.Mutex
	clock uint64
	keys  btree.Map[string, []Row] // oldest version first; a nil Value is a deletion

	readLag, txnLag uint64 // how many commits behind reads are
	tamper          func([]Row) []Row
	// end decides a transaction's fate, and calls apply if it is to take effect.
	end func(apply func() uint64) (uint64, error)
	// conflicts is how often each transaction runs in vain.
	conflicts int
}

func visible(versions []Row, at uint64) Row {
	for _, row := range slices.Backward(versions) {
		if row.Timestamp <= at {
			return row
		}
	}
	return Row{}
}

func (f *fake) read(from, to []byte, at uint64) (rows []Row) {
	f.keys.Ascend(string(from), func(key string, versions []Row) bool {
		if row := visible(versions, at); key < string(to) && row.Value != nil {
			rows = append(rows, row)
		}
		return key < string(to)
	})
	return rows
}

func (f *fake) tampered(rows []Row) []Row {
	if f.tamper == nil || len(rows) == 0 {
		return rows
	}
	return f.tamper(rows)
}

func (f *fake) apply(rows []Row) uint64 {
	f.clock++
	for _, row := range rows {
		versions, _ := f.keys.Get(string(row.Key))
		row.Timestamp = f.clock
		f.keys.Set(string(row.Key), append(versions, row))
	}
	return f.clock
}

func (f *fake) Load(_ context.Context, rows []Row) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.apply(rows)
	return nil
}

func (f *fake) Get(_ context.Context, key []byte) (Row, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if rows := f.tampered(f.read(key, append(bytes.Clone(key), 0), f.clock-f.readLag)); len(rows) > 0 {
		return rows[0], nil
	}
	return Row{}, nil
}

func (f *fake) Last(_ context.Context, prefix []byte, n int, _ []Row) ([]Row, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	rows := f.read(prefix, append(bytes.Clone(prefix), 0xff), f.clock-f.readLag)
	slices.Reverse(rows)
	rows = f.tampered(rows)
	return rows[:min(n, len(rows))], nil
}

func (f *fake) Scan(ctx context.Context, from, to []byte, visit func(Row)) error {
	return f.asOf(newestVersion)(ctx, from, to, visit)
}

func (f *fake) asOf(at uint64) Scanner {
	return func(_ context.Context, from, to []byte, visit func(Row)) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, row := range f.tampered(f.read(from, to, at)) {
			visit(row)
		}
		return nil
	}
}

func (f *fake) Update(_ context.Context, body func(Txn) error) (uint64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var tx *fakeTxn
	for range f.conflicts + 1 {
		tx = &fakeTxn{store: f}
		if err := body(tx); err != nil {
			return 0, err
		}
	}
	if f.end != nil {
		return f.end(func() uint64 { return f.apply(tx.writes) })
	}
	return f.apply(tx.writes), nil
}

type fakeTxn struct {
	store  *fake
	writes []Row
}

func (t *fakeTxn) GetForUpdate(key []byte) ([]byte, error) {
	versions, _ := t.store.keys.Get(string(key))
	return visible(versions, t.store.clock-t.store.txnLag).Value, nil
}

func (t *fakeTxn) Put(key, value []byte) error {
	t.writes = append(t.writes, Row{Key: key, Value: value})
	return nil
}

func (t *fakeTxn) Delete(key []byte) error { return t.Put(key, nil) }

func unknown(timestamp uint64) error {
	return &Unknown{Settle: func(context.Context) (bool, uint64, error) { return timestamp != 0, timestamp, nil }}
}
