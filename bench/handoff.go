package main

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	handoffRate = 5000
	handoffGap  = 20 * time.Millisecond
	handoffRows = 10_000
)

// handoff sends the simple mix to a single range while its lease goes round the nodes. The moves
// come from another client, so the traffic's has to find each new holder by itself.
func (b *bench) handoff(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	operator, err := w.Cluster.Open(ctx)
	if err != nil {
		return err
	}
	defer operator.Close()
	store := &timedStore{Store: driver.New(w.DB)}
	l := ledger.New(store, ledger.Config{Prefix: ledgerPrefix, Seed: b.seed, Shipments: handoffRows, Mix: mix("simple"), Ranges: 1})
	if err := w.Load(ctx, l); err != nil {
		return err
	}
	l.SendThrough(store)
	traffic := l.Start(ctx, handoffRate)
	moves, err := b.moveLease(ctx, operator, len(w.Cluster.Nodes))
	result := traffic.Stop()
	if err != nil {
		return err
	}
	if err := audit(ctx, l); err != nil {
		return err
	}
	report("waybill", "handoffs", float64(len(moves)), "")
	reportLatencies("read-in-handoff", during(store.reads, moves))
	reportLatencies("txn-in-handoff", during(store.txns, moves))
	report("waybill", "misses", float64(result.Calm.Misses), "")
	return nil
}

func (b *bench) moveLease(ctx context.Context, db *waybill.DB, nodes int) (moves []period, err error) {
	for started := time.Now(); err == nil && time.Since(started) < b.duration; err = pace.Wait(ctx, handoffGap) {
		from := time.Now()
		if err := db.TransferLease(ctx, []byte(ledgerPrefix), 1+len(moves)%nodes); err != nil {
			return nil, err
		}
		moves = append(moves, period{from, time.Now()})
	}
	return moves, err
}

// timedStore notes when each call began and ended.
type timedStore struct {
	ledger.Store
	mu          sync.Mutex
	reads, txns []period
}

func (s *timedStore) note(calls *[]period, from time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*calls = append(*calls, period{from, time.Now()})
}

func (s *timedStore) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	defer s.note(&s.reads, time.Now())
	return s.Store.Get(ctx, key)
}

func (s *timedStore) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	defer s.note(&s.txns, time.Now())
	return s.Store.Update(ctx, body)
}
