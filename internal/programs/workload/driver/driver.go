// Package driver connects the ledger's traffic to a Waybill cluster.
package driver

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// New returns the store in which each request is one call to the public client.
func New(db *waybill.DB) ledger.Store {
	return driver{db, func() (*waybill.DB, error) { return db, nil }}
}

// driver asks for its handle at each call, since that may be replaced. The first handle goes on starting the
// goroutines, or the schedule would stop while the next one is opened.
type driver struct {
	ledger.Starter
	handle func() (*waybill.DB, error)
}

func (d driver) Load(ctx context.Context, rows []ledger.Row) error {
	return Patiently(ctx, func() error { return d.put(ctx, rows) })
}

func (d driver) put(ctx context.Context, rows []ledger.Row) error {
	db, err := d.handle()
	if err != nil {
		return err
	}
	_, err = db.Update(ctx, func(tx *waybill.Tx) error {
		for _, row := range rows {
			if err := tx.Put(row.Key, row.Value); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (d driver) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	db, err := d.handle()
	if err != nil {
		return ledger.Row{}, err
	}
	row, err := db.GetRow(ctx, key)
	if errors.Is(err, waybill.ErrNotFound) {
		return ledger.Row{}, nil
	}
	return ledgerRow(row), err
}

func (d driver) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	db, err := d.handle()
	if err != nil {
		return nil, err
	}
	for row, err := range db.Scan(ctx, waybill.Prefix(prefix), waybill.Reverse(), waybill.Limit(n)) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, ledgerRow(row))
	}
	return rows, nil
}

func (d driver) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	db, err := d.handle()
	if err != nil {
		return 0, err
	}
	var last *waybill.Tx
	timestamp, err := db.Update(ctx, func(tx *waybill.Tx) error {
		last = tx
		return body(txn{tx})
	})
	if errors.Is(err, waybill.ErrOutcomeUnknown) {
		return 0, &ledger.Unknown{Settle: d.settler(last.ID())}
	}
	return uint64(timestamp), err
}

func (d driver) settler(id string) func(context.Context) (bool, uint64, error) {
	return func(ctx context.Context) (bool, uint64, error) {
		db, err := d.handle()
		if err != nil {
			return false, 0, err
		}
		outcome, err := PatientlyGet(ctx, func(ctx context.Context) (waybill.Outcome, error) { return db.TxnStatus(ctx, id) })
		return outcome.Timestamp != 0, uint64(outcome.Timestamp), err
	}
}

func (d driver) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	db, err := d.handle()
	if err != nil {
		return err
	}
	return Scanner(db, "")(ctx, from, to, visit)
}

// Scannable is a cluster, now or as of some time.
type Scannable interface {
	Scan(context.Context, waybill.Span, ...waybill.ScanOption) iter.Seq2[waybill.Row, error]
}

// Scanner reads the rows that have prefix before their keys, as if they had not. After an overload it goes on
// behind the last row, so the rows must not change meanwhile.
func Scanner(source Scannable, prefix string) ledger.Scanner {
	return func(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
		next := append([]byte(prefix), from...)
		return Patiently(ctx, func() error {
			for row, err := range source.Scan(ctx, waybill.Between(string(next), prefix+string(to))) {
				if err != nil {
					return err
				}
				next = append(append(next[:0], row.Key...), 0)
				row.Key = bytes.TrimPrefix(row.Key, []byte(prefix))
				visit(ledgerRow(row))
			}
			return nil
		})
	}
}

func ledgerRow(row waybill.Row) ledger.Row {
	return ledger.Row{Key: row.Key, Value: row.Value, Timestamp: uint64(row.Timestamp)}
}

type txn struct{ *waybill.Tx }

func (t txn) GetForUpdate(key []byte) ([]byte, error) {
	value, err := t.Tx.GetForUpdate(key)
	if errors.Is(err, waybill.ErrNotFound) {
		return nil, nil
	}
	return value, err
}
