package txn

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

var errLargeResults = api.Errorf(api.Code_INVALID, "the transaction's gets and counters return over the limit of 16 MiB; read them with a scan, or in several calls")

// get returns a row for each of the plan's gets. Each is a copy, so it keeps none past the transaction's room, and
// reads none past the limit.
func (p *Plan) get(present func(key []byte) (*wire.Row, error)) (rows []*wire.Row, err error) {
	values, room, limit := 0, ValueRoom(p.Txn), valueLimit(p.Txn)
	for _, key := range p.Txn.Gets {
		row, err := present(key)
		if err != nil {
			return nil, err
		}
		if values += len(row.Value); values > limit {
			break
		}
		if values <= room {
			rows = append(rows, row)
		}
	}
	return rows, CheckValues(p.Txn, values)
}

// valueLimit returns what the keys of a transaction's gets leave of the limit on its results.
func valueLimit(t *wire.Txn) int {
	limit := api.MaxTxnBytes
	for _, key := range t.Gets {
		limit -= len(key)
	}
	return limit
}

// ValueRoom returns how many bytes of values a transaction's gets may return.
func ValueRoom(t *wire.Txn) int {
	if t.Room == 0 {
		return valueLimit(t)
	}
	return min(int(t.Room), valueLimit(t))
}

// CheckValues refuses so many bytes of values for a transaction's gets, if they are over the limit or its room.
func CheckValues(t *wire.Txn, bytes int) error {
	switch {
	case bytes > valueLimit(t):
		return errLargeResults
	case bytes > ValueRoom(t):
		return wire.WantsRoom(bytes)
	}
	return nil
}

// CheckResults refuses gets and counters that exceed the limit on a transaction's size. A counter counts as it does
// in the transaction, by its key, so counters alone are never over it.
func CheckResults(t *wire.Txn, results []*wire.Row) error {
	size := 0
	for i, row := range results {
		if i < len(t.Gets) {
			size += len(row.Key) + len(row.Value)
		} else {
			size += max(len(row.Key)-1, 0)
		}
	}
	if size > api.MaxTxnBytes {
		return errLargeResults
	}
	return nil
}
