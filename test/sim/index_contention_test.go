package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

// X10, bug 4066.
func TestUpdateWithALookupGetsThroughBesideWriters(t *testing.T) {
	for name, write := range map[string]func(n int) *waybill.Txn{
		"rows change": func(n int) *waybill.Txn { return waybill.NewTxn().Put([]byte("s/0003"), shipment("Oslo", n)) },
		"rows enter": func(n int) *waybill.Txn {
			return waybill.NewTxn().Put(fmt.Appendf(nil, "s/new/%d", n), shipment("Oslo", n))
		},
		"rows leave": func(n int) *waybill.Txn { return waybill.NewTxn().Delete(fmt.Appendf(nil, "s/%04d", n)) },
	} {
		for _, work := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(name, " ", work), func(t *testing.T) {
				onStage(t, 3, func(s stage) {
					s.ship(300, "Oslo", false)
					s.createIndex(byDepot)
					n, runs := 0, 0
					defer keepCalling(work/5, func(ctx context.Context) {
						n++
						_, _ = s.db.Exec(ctx, write(n))
					})()
					_, err := s.db.Update(s.within(20*work+10*time.Second), func(tx *waybill.Tx) error {
						runs++
						found, err := search{index: byDepot, equals: []any{"Oslo"}, reverse: work > time.Second}.run(tx.Lookup)
						if err != nil {
							return err
						}
						time.Sleep(work)
						return tx.Put([]byte("total"), fmt.Append(nil, len(found)))
					})
					require.NoError(t, err)
					require.LessOrEqual(t, runs, 8)
				})
			})
		}
	}
}

// X10: a run that fails gives back its locks on entries, which would last for seconds by then.
func TestFailedRunUnlocksItsLookup(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		runs := 0
		_, err := s.db.Update(s.within(patience), func(tx *waybill.Tx) error {
			runs++
			if _, err := (search{index: byDepot}).run(tx.Lookup); err != nil || runs == 7 {
				return waybill.ErrAborted
			}
			s.write(waybill.NewTxn().Put(fmt.Appendf(nil, "s/%d", runs), shipment("Oslo", runs)))
			return tx.Put([]byte("total"), nil)
		})
		require.ErrorIs(t, err, waybill.ErrAborted)
		began := time.Now()
		s.write(waybill.NewTxn().Put([]byte("s/new"), shipment("Oslo", 1)))
		require.Less(t, time.Since(began), 500*time.Millisecond)
	})
}

// X10, bug 4066: the caller keeps the transaction itself, and its lock moves the snapshot past a lookup.
func TestLockCarriesALookupAlongOnlyWhileItHolds(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.createIndex(byDepot)
		ctx, node := s.within(patience), s.node(1).node.Load().KV()
		query, next := &api.LookupRequest{Index: byDepot.Name, Equals: []string{`"Oslo"`}, ForTxn: true}, [][]byte{[]byte("next")}
		page, err := node.LookupFor(ctx, query)
		require.NoError(t, err)
		owner := &api.LockOwner{Id: 7, Since: page.ReadTimestamp, Conflicts: 9}
		lock := &api.LockRequest{Owner: owner, Keys: next, ReadTimestamp: page.ReadTimestamp, Stamp: page.Stamp, ReadLookups: []string{page.Read}}
		require.NoError(t, s.put("next"))
		locked, err := node.Lock(ctx, lock)
		require.NoError(t, err)
		require.Greater(t, locked.ReadTimestamp, page.ReadTimestamp)
		commit := &api.TxnRequest{ReadTimestamp: locked.ReadTimestamp, Stamp: locked.Stamp, ReadKeys: next, ReadLookups: lock.ReadLookups, Writes: []*api.TxnRequest_Write{{Key: next[0]}}}
		require.ErrorContains(t, errorOf(node.Exec(ctx, commit)), "before the transaction's read timestamp")
		commit.LockOwner = owner
		require.NoError(t, errorOf(node.Exec(ctx, commit)))

		s.write(waybill.NewTxn().Put([]byte("s/1"), shipment("Oslo", 1)).Put(next[0], nil))
		require.ErrorIs(t, errorOf(node.Lock(ctx, lock)), waybill.ErrConflict)

		locked, err = node.Lock(ctx, &api.LockRequest{Owner: owner, Lookup: query})
		require.NoError(t, err)
		enter := waybill.NewTxn().Put([]byte("s/2"), shipment("Oslo", 2))
		require.Error(t, errorOf(s.db.Exec(s.within(time.Second), enter)))
		require.NoError(t, errorOf(node.Lock(ctx, &api.LockRequest{Owner: owner, Release: locked.Held, ReleaseLookups: locked.HeldLookups})))
		require.NoError(t, errorOf(s.db.Exec(s.within(time.Second), enter)))
	})
}
