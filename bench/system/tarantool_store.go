package system

import (
	"context"
	"strings"

	"github.com/tarantool/go-tarantool/v3"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	// tarantoolSpace is the ID that tarantool.lua gives its one table.
	tarantoolSpace = 600
	tarantoolPage  = 10_000
)

// tarantoolStore sends all requests on one connection, where the client puts them together. A transaction is its
// reads, and then one call that compares their values and writes. Requests get no context, since
// the client would start a goroutine for each.
type tarantoolStore struct{ conn *tarantool.Connection }

type tarantoolRow struct {
	_msgpack   struct{} `msgpack:",as_array"` //nolint:unused // The encoder reads its tag.
	Key, Value string
}

func (r tarantoolRow) ledgerRow() ledger.Row {
	return ledger.Row{Key: []byte(r.Key), Value: []byte(r.Value)}
}

func (s tarantoolStore) find(key string, how tarantool.Iter, limit int) (rows []tarantoolRow, err error) {
	request := tarantool.NewSelectRequest(tarantoolSpace).Index(0).Iterator(how).Limit(uint32(limit)).Key(tarantool.StringKey{S: key})
	err = s.conn.Do(request).GetTyped(&rows)
	return rows, err
}

func (s tarantoolStore) Load(ctx context.Context, rows []ledger.Row) error {
	_, err := s.Update(ctx, func(t ledger.Txn) error {
		for _, row := range rows {
			if err := t.Put(row.Key, row.Value); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (s tarantoolStore) Get(_ context.Context, key []byte) (ledger.Row, error) {
	found, err := s.find(string(key), tarantool.IterEq, 1)
	if len(found) == 0 {
		return ledger.Row{}, err
	}
	return found[0].ledgerRow(), err
}

func (s tarantoolStore) Last(_ context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	found, err := s.find(string(prefix)+"\xff", tarantool.IterLt, n) // The ledger's keys are text.
	for _, row := range found {
		if strings.HasPrefix(row.Key, string(prefix)) {
			rows = append(rows, row.ledgerRow())
		}
	}
	return rows, err
}

func (s tarantoolStore) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	for next := string(from); ctx.Err() == nil; {
		page, err := s.find(next, tarantool.IterGe, tarantoolPage)
		if len(page) == 0 {
			return err
		}
		for _, row := range page {
			if row.Key >= string(to) {
				return err
			}
			visit(row.ledgerRow())
		}
		next = page[len(page)-1].Key + "\x00"
	}
	return ctx.Err()
}

func (s tarantoolStore) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	for ctx.Err() == nil {
		t := &tarantoolTxn{store: s, reads: []tarantoolRow{}, writes: []tarantoolRow{}}
		if err := body(t); err != nil {
			return 0, err
		}
		var committed []bool
		if err := s.conn.Do(tarantool.NewCallRequest("commit").Args([]any{t.reads, t.writes})).GetTyped(&committed); err != nil {
			return 0, &ledger.Unknown{Settle: cannotSettle(err)}
		}
		if committed[0] {
			return 0, nil
		}
	}
	return 0, ctx.Err()
}

type tarantoolTxn struct {
	store         tarantoolStore
	reads, writes []tarantoolRow
}

func (t *tarantoolTxn) GetForUpdate(key []byte) ([]byte, error) {
	row, err := t.store.Get(context.Background(), key)
	t.reads = append(t.reads, tarantoolRow{Key: string(key), Value: string(row.Value)})
	return row.Value, err
}

func (t *tarantoolTxn) Put(key, value []byte) error {
	t.writes = append(t.writes, tarantoolRow{Key: string(key), Value: string(value)})
	return nil
}

func (t *tarantoolTxn) Delete(key []byte) error { return t.Put(key, nil) }
