package sim

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Bug 2921. Each writer of the recovered range leaves a part among the entries for as long as that range refuses it.
func TestRecoveredRangeWithAnIndexServesThoughWritersKeepComing(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.ship(3, "Oslo", false)
		filled := s.createIndex(byDepot)
		s.placeForLoss(false)
		write := func(ctx context.Context) error {
			row := func(prefix string) []byte { return fmt.Append(nil, prefix, string(number())) }
			return errorOf(s.db.Exec(ctx, waybill.NewTxn().Put(row("a/"), nil).Put(row("s/"), shipment("Riga", 1))))
		}
		require.NoError(t, write(s.within(patience)))
		s.loseAfter(func() {})
		var writers sync.WaitGroup
		defer writers.Wait()
		stop := keepCalling(500*time.Millisecond, func(ctx context.Context) {
			writers.Go(func() { _ = write(ctx) })
		})
		defer stop()
		s.recoverPair()
		_, err := s.db.Get(s.within(10*time.Second), []byte("s/0000"))
		require.NoError(t, err)
		s.awaitWhole(byDepot, filled.Job)
		require.Equal(t, 3, s.countAt("Oslo"))
	})
}

// N2: the one kind of part that the end of an index waits for.
func TestIndexEndsAboveAnEarlierLookupsCommit(t *testing.T) {
	onStage(t, 3, func(s stage) {
		router, ctx := s.node(1).node.Load().KV().Router(), s.within(patience)
		require.NoError(t, router.Split(ctx, keys.Entries.Start, true))
		x := &wire.Index{Id: 7, Name: "early", Prefix: []byte("s/"), Fields: []string{"depot"}, Created: router.Time()}
		entries := x.Entries()
		take := func(step wire.IndexStep_Step) (*wire.Response, error) {
			return router.Do(ctx, &wire.Request{Key: entries.Start, End: entries.End, IndexStep: &wire.IndexStep{Step: step, Index: x, Timestamp: x.Created}})
		}
		opened, err := take(wire.IndexStep_OPEN)
		require.NoError(t, err)
		id, attempt := &wire.TxnID{Anchor: keys.User([]byte("a")), Born: router.Time(), Nonce: 1}, &wire.Attempt{Nonce: 1, Born: router.Time(), Priority: router.Time()}
		lookup := &wire.Txn{Reads: []*wire.Span{wire.NewSpan(entries)}, ReadTimestamp: opened.Timestamp}
		vote, err := router.Do(ctx, &wire.Request{Key: entries.Start, Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: lookup}})
		require.NoError(t, err)
		var ended *wire.Response
		wait := aside(func() (err error) {
			ended, err = take(wire.IndexStep_END)
			return err
		})
		time.Sleep(200 * time.Millisecond)
		commit := &wire.Commit{Id: id, Attempt: attempt, Txn: &wire.Txn{}, MinTimestamp: vote.Timestamp, Parts: [][]byte{entries.Start}}
		decided, err := router.Do(ctx, &wire.Request{Key: id.Anchor, Commit: commit})
		require.NoError(t, cmp.Or(err, wait()))
		require.GreaterOrEqual(t, ended.Timestamp, decided.Timestamp)
	})
}

// Bug 3061. The entries lose their majority, so no node can end the index, and the range waits for as long as the scene likes.
func TestStatusNamesARecoveredRangeThatAwaitsItsIndex(t *testing.T) {
	onHitStage(t, false, func(s stage) {
		s.ship(3, "Oslo", false)
		s.createIndex(byDepot)
		s.placeForLoss(false)
		s.place(func(d *wire.Descriptor) (homes []wire.StoreID) {
			if keys.Entries.Contains(d.Start) {
				return []wire.StoreID{1, 2, 5}
			}
			for _, r := range d.Replicas {
				homes = append(homes, r.Store)
			}
			return homes
		})
		require.NoError(t, s.awaitHealth())
		router := s.node(1).process.node.KV().Router()
		require.NoError(t, errorOf(router.Do(s.within(patience), &wire.Request{Key: keys.Entries.Start, TransferLease: &wire.TransferLease{Store: 1}})))
		s.loseAfter(func() {})
		heal := s.network.block([]path{{s.node(1).address, s.node(2).address}, {s.node(2).address, s.node(1).address}})
		operator := s
		db, err := waybill.Open(s.within(patience), s.endpoints()[2:3], waybill.WithDialer(s.network.open("operator").dial))
		require.NoError(t, err)
		defer db.Close()
		for _, node := range []int{1, 2} { // The node that it asks must reach all others.
			s.network.block([]path{{"operator", s.node(node).address}})
		}
		operator.db = db
		recovered := aside(func() error { return errorOf(operator.tryRecovery()) })
		for errorOf(describe(s.within(10*time.Millisecond), router, keys.User([]byte("s")))) != nil {
			time.Sleep(time.Millisecond)
		}
		require.Error(t, errorOf(s.db.Get(s.within(100*time.Millisecond), []byte("s/0000"))))
		require.Regexp(t, `wait in 1 range: range \d+ from "s".* lookups in the index "`+byDepot.Name, fmt.Sprint(s.status().Problems))
		require.Contains(t, s.rangeOf("s").Problem, byDepot.Name)
		heal()
		require.NoError(t, recovered())
		require.NotEmpty(t, s.valueOf("s/0000"))
		require.NotContains(t, fmt.Sprint(s.status().Problems), "lookups")
	})
}
