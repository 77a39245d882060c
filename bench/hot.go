package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	interactiveClients = 16
	oneShotClients     = 256
)

// hot compares the systems on a counter, unless --endpoints names a cluster, and then measures a hot header.
func (b *bench) hot(ctx context.Context) error {
	if len(b.endpoints) == 0 {
		if err := b.hotCounter(ctx); err != nil || !slices.Contains(b.systems, "waybill") {
			return err
		}
	}
	return b.withHotRows(ctx, func(h *hotRows) error {
		if err := b.hotHeader(ctx, h); err != nil {
			return err
		}
		return b.hotWithAdds(ctx, h)
	})
}

func (b *bench) hotCounter(ctx context.Context) error {
	b.systems = slices.DeleteFunc(b.systems, func(name string) bool { return name == "postgres-pipelined" })
	return b.each(ctx, func(name string, s system.System) error {
		store, key := s.Store(), []byte("counter")
		rate, err := b.count(ctx, store, key, interactiveClients, func() error { return increment(ctx, store, key) })
		if err != nil {
			return err
		}
		report(name, "interactive", rate, "commits/s")
		w, ok := s.(*system.Waybill)
		if !ok {
			return nil
		}
		rate, err = b.count(ctx, store, key, oneShotClients, func() error {
			_, err := w.DB.Exec(ctx, waybill.NewTxn().Add(key, 1))
			return err
		})
		if err == nil {
			report(name, "one-shot", rate, "commits/s")
		}
		return err
	})
}

// increment reads a counter, adds one in the client, and writes it back.
func increment(ctx context.Context, store ledger.Store, key []byte) error {
	_, err := store.Update(ctx, func(tx ledger.Txn) error {
		value, err := tx.GetForUpdate(key)
		if err != nil {
			return err
		}
		n, err := strconv.ParseInt(string(value), 10, 64)
		if err != nil {
			return err
		}
		return tx.Put(key, strconv.AppendInt(nil, n+1, 10))
	})
	return err
}

// count has clients add to a counter as fast as they can, checks its total, and returns their rate.
func (b *bench) count(ctx context.Context, store ledger.Store, key []byte, clients int, add func() error) (float64, error) {
	if err := store.Load(ctx, []ledger.Row{{Key: key, Value: []byte("0")}}); err != nil {
		return 0, err
	}
	var commits atomic.Int64
	var group errgroup.Group
	started := time.Now()
	for range clients {
		group.Go(func() error {
			for time.Since(started) < b.duration {
				if err := add(); err != nil {
					return err
				}
				commits.Add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	rate := float64(commits.Load()) / time.Since(started).Seconds()
	row, err := store.Get(ctx, key)
	if err == nil && string(row.Value) != strconv.FormatInt(commits.Load(), 10) {
		err = fmt.Errorf("the counter is %q after %d commits", row.Value, commits.Load())
	}
	return rate, err
}

// hotWithAdds has callers update one header and add to a total: none, one in the header's range, or one in another.
// They share one handle, or all of them.
func (b *bench) hotWithAdds(ctx context.Context, h *hotRows) error {
	for _, total := range []struct {
		name string
		key  []byte
	}{{"no-add", nil}, {"add-near", append(h.header(0), "/total"...)}, {"add-far", append(h.header(1), "/total"...)}} {
		for _, handles := range []int{1, hotHandles} {
			for _, callers := range []int{interactiveClients, oneShotClients} {
				err := h.closedLoop(ctx, fmt.Sprintf("%s/%d", total.name, handles), callers, b.duration, func(ctx context.Context, db *waybill.DB) error {
					if handles == 1 {
						db = h.dbs[0]
					}
					return h.advance(ctx, db, func(tx *waybill.Tx, key []byte) ([]byte, error) {
						value, err := tx.GetForUpdate(key)
						if err == nil && total.key != nil {
							err = tx.Add(total.key, 1)
						}
						return value, err
					}, false, 0)
				})
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}
