package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// pairCall reads and writes two keys, through a client's handle or through a node's, as the HTTP and gRPC APIs do.
type pairCall func(ctx context.Context, db *waybill.DB, node *kv.DB, pair [][]byte) error

// pairRuns counts the runs of those transactions. Each test has a process of its own.
var pairRuns atomic.Int64

// The percentages of their best rate that transactions keep. Each of a thin client's makes a first run without locks, whose
// parts stand in the others' way.
const keptByGo, keptByThin = 75, 55

// requireNoCollapse offers transactions on two of four keys three times as fast as they commit at best (P10).
func requireNoCollapse(t *testing.T, kept int64, call pairCall) {
	onStage(t, 3, func(s stage) {
		const period, deadline = 4 * time.Second, 2 * time.Second
		hot, handles := numbered(4), s.handles(4)
		s.spread(hot...)
		for _, key := range hot {
			require.NoError(s.t, s.put(key))
		}
		draw := func(ctx context.Context) error {
			order := rand.Perm(len(hot))
			return call(ctx, handles[rand.N(len(handles))], s.node(1+rand.N(3)).process.node.KV(), [][]byte{[]byte(hot[order[0]]), []byte(hot[order[1]])})
		}
		var peak int64
		for _, n := range []int{2, 12} {
			callers := s.crowd(n, func(ctx context.Context, _ int) error { return draw(ctx) })
			done := callers.during(period)
			callers.disperse()
			s.t.Logf("%d callers: %d commits", n, done)
			peak = max(peak, done)
		}
		callers := s.stream(int(3*float64(peak)/period.Seconds()), deadline, draw)
		defer callers.disperse()
		time.Sleep(2 * deadline)
		pairRuns.Store(0)
		done := callers.during(period)
		s.t.Logf("too many callers: %d commits", done)
		s.t.Logf("runs of too many callers: %d each", pairRuns.Load()/done)
		require.Greater(s.t, done, peak*kept/100)
		require.Less(s.t, pairRuns.Load(), 20*done, "runs cost no time here, but would on real cores")
	})
}

func writeBoth(tx *waybill.Tx, pair [][]byte) error {
	return errors.Join(tx.Put(pair[0], number()), tx.Put(pair[1], number()))
}

func rewriteBoth(tx *waybill.Tx, get func([]byte) ([]byte, error), pair [][]byte) error {
	pairRuns.Add(1)
	for _, key := range pair {
		if _, err := get(key); err != nil {
			return err
		}
	}
	return writeBoth(tx, pair)
}

func TestNoCollapseOfUpdatesThatLockInTurn(t *testing.T) {
	requireNoCollapse(t, keptByGo, func(ctx context.Context, db *waybill.DB, _ *kv.DB, pair [][]byte) error {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error { return rewriteBoth(tx, tx.GetForUpdate, pair) })
		return err
	})
}

func TestNoCollapseOfUpdatesThatOnlyGet(t *testing.T) {
	requireNoCollapse(t, keptByGo, func(ctx context.Context, db *waybill.DB, _ *kv.DB, pair [][]byte) error {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error { return rewriteBoth(tx, tx.Get, pair) })
		return err
	})
}

func TestNoCollapseOfUpdatesThatLockAtOnce(t *testing.T) {
	requireNoCollapse(t, keptByGo, func(ctx context.Context, db *waybill.DB, _ *kv.DB, pair [][]byte) error {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error {
			pairRuns.Add(1)
			if _, err := tx.GetManyForUpdate(pair); err != nil {
				return err
			}
			return writeBoth(tx, pair)
		})
		return err
	})
}

func TestNoCollapseOfCallersThatRetryByThemselves(t *testing.T) {
	requireNoCollapse(t, keptByGo, func(ctx context.Context, db *waybill.DB, _ *kv.DB, pair [][]byte) (err error) {
		for err = waybill.ErrConflict; errors.Is(err, waybill.ErrConflict); {
			tx := db.Begin(ctx)
			err = rewriteBoth(tx, tx.Get, pair)
			if err == nil {
				_, err = tx.Commit()
			}
			tx.Rollback()
		}
		return err
	})
}

// thinRun is one run of an interactive transaction of docs/reference/api.md. It takes locks if it has an owner, and returns its read timestamp.
func thinRun(ctx context.Context, node *kv.DB, pair [][]byte, owner *api.LockOwner) (at uint64, err error) {
	pairRuns.Add(1)
	if owner != nil {
		locked, err := node.Lock(ctx, &api.LockRequest{Owner: owner, Keys: pair})
		if err != nil {
			return 0, err
		}
		at, owner.Several = locked.ReadTimestamp, true
	}
	txn := &api.TxnRequest{Id: string(number()), ReadKeys: pair, LockOwner: owner}
	for _, key := range pair {
		if _, at, err = node.ReadFor(ctx, keys.User(key), at, 0); err != nil {
			return 0, err
		}
		txn.ReadTimestamp, txn.Writes = at, append(txn.Writes, &api.TxnRequest_Write{Key: key, Value: number()})
	}
	_, err = node.Exec(ctx, txn)
	return at, err
}

func TestNoCollapseOfThinClientsWithoutLocks(t *testing.T) {
	requireNoCollapse(t, keptByThin, func(ctx context.Context, _ *waybill.DB, node *kv.DB, pair [][]byte) (err error) {
		for err = waybill.ErrConflict; errors.Is(err, waybill.ErrConflict); time.Sleep(time.Millisecond) {
			_, err = thinRun(ctx, node, pair, nil)
		}
		return err
	})
}

// As over HTTP, the node learns of a deadline only when the caller leaves.
func TestNoCollapseOfThinClientsWithLocks(t *testing.T) {
	requireNoCollapse(t, keptByThin, func(caller context.Context, _ *waybill.DB, node *kv.DB, pair [][]byte) error {
		ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
		defer cancel()
		context.AfterFunc(caller, cancel)
		since, err := thinRun(ctx, node, pair, nil)
		for conflicts := uint32(1); errors.Is(err, waybill.ErrConflict); conflicts++ {
			_, err = thinRun(ctx, node, pair, &api.LockOwner{Id: rand.Uint64() | 1, Since: since, Conflicts: conflicts})
		}
		return err
	})
}
