package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tallowmere/waybill"
)

const (
	valueBytes = 256
	writeShare = 0.07
)

// store is this run's rows. Each value starts with its key.
type store struct {
	db     *waybill.DB
	prefix string
	rows   int
}

func openStore(endpoints []string, rows int) (*store, error) {
	const rowsPerTxn = 1000
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	db, err := waybill.Open(ctx, endpoints)
	if err != nil {
		return nil, err
	}
	s := &store{db: db, prefix: fmt.Sprintf("backlog/%08x/", rand.Uint32()), rows: rows}
	for first := 0; first < rows; first += rowsPerTxn {
		txn := waybill.NewTxn()
		for i := first; i < min(first+rowsPerTxn, rows); i++ {
			txn.Put(s.key(i), append(s.key(i), make([]byte, valueBytes)...)[:valueBytes])
		}
		if _, err := db.Exec(ctx, txn); err != nil {
			return nil, err
		}
	}
	return s, s.spread(ctx)
}

// spread makes a range for each first digit, and deals their leases out.
func (s *store) spread(ctx context.Context) error {
	nodes, err := s.db.Nodes(ctx)
	for digit := 1; digit <= 9 && err == nil; digit++ {
		err = s.db.Split(ctx, s.key(digit))
		if err == nil {
			err = s.db.TransferLease(ctx, s.key(digit), nodes[digit%len(nodes)].ID)
		}
	}
	return err
}

func (s *store) key(row int) []byte {
	return strconv.AppendInt(append(make([]byte, 0, 32), s.prefix...), int64(row), 10)
}

// request is the ledger's simple mix: a get, most often of a few rows, or a transaction on any row.
func (s *store) request(ctx context.Context, due time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, due.Add(deadline))
	defer cancel()
	if rand.Float64() >= writeShare {
		key := s.key(int(math.Pow(float64(s.rows), rand.Float64())) - 1)
		value, err := s.db.Get(ctx, key)
		return check(key, value, err)
	}
	key := s.key(rand.IntN(s.rows))
	_, err := s.db.Update(ctx, func(tx *waybill.Tx) error {
		value, err := tx.GetForUpdate(key)
		if err := check(key, value, err); err != nil {
			return err
		}
		value[valueBytes-1]++
		return tx.Put(key, value)
	})
	return err
}

// check ends the run at a wrong answer, and passes any other failure on.
func check(key, value []byte, err error) error {
	if errors.Is(err, waybill.ErrNotFound) || err == nil && (len(value) != valueBytes || !bytes.HasPrefix(value, key) || value[len(key)] != 0) {
		log.Fatalf("a wrong answer for %s, so no figure counts: %q, %v", key, value, err)
	}
	return err
}
