package coordinate_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const accounts = 24

func account(i int) []byte { return keys.User(fmt.Appendf(nil, "account/%02d", i)) }

// bank moves money between accounts that start empty, and keeps its own books.
type bank struct {
	db        *kv.DB
	books     [accounts]atomic.Int64
	transfers atomic.Int64
}

func openBank(t *testing.T, c *servertest.Cluster) (context.Context, *bank) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*servertest.Patience)
	t.Cleanup(cancel)
	router, err := route.Open(ctx, c.Endpoints(), rpc.Options{})
	require.NoError(t, err)
	t.Cleanup(router.Close)
	for i := 0; i < accounts; i += 6 {
		require.NoError(t, c.KV(0).Router().Split(ctx, account(i), true))
	}
	return ctx, &bank{db: kv.New(router)}
}

func balance(row *wire.Row, err error) (int64, error) {
	if api.HasCode(err, api.Code_NOT_FOUND) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(row.Value), 10, 64)
}

// transfer reads and writes two accounts, or adds to both blindly, which a second application would show.
func (b *bank) transfer(ctx context.Context) (err error) {
	from := rand.IntN(accounts)
	changes := map[int]int64{from: -5, (from + 1 + rand.IntN(accounts-1)) % accounts: 5}
	if rand.IntN(2) == 0 {
		_, err = b.db.Update(ctx, func(tx *kv.Tx) error {
			for i, change := range changes {
				old, err := balance(tx.Get(account(i)))
				if err != nil {
					return err
				}
				if err := tx.Put(account(i), strconv.AppendInt(nil, old+change, 10)); err != nil {
					return err
				}
			}
			return nil
		})
	} else {
		commit := &wire.Commit{Id: &wire.TxnID{Anchor: account(from), Born: b.db.Router().Time(), Nonce: rand.Uint64()}, Txn: &wire.Txn{}}
		if rand.IntN(2) == 0 {
			commit.Id, commit.Digest = &wire.TxnID{Anchor: keys.Txn(fmt.Sprint(rand.Uint64()))}, []byte("digest")
		}
		for i, change := range changes {
			commit.Txn.Writes = append(commit.Txn.Writes, &wire.Write{Key: account(i), Kind: wire.Write_ADD, Delta: change})
		}
		_, err = b.db.Router().Commit(ctx, commit)
	}
	if err != nil {
		return err
	}
	for i, change := range changes {
		b.books[i].Add(change)
	}
	b.transfers.Add(1)
	return nil
}

// audit checks that one snapshot sums to zero.
func (b *bank) audit(ctx context.Context) error {
	now, err := b.db.Router().Now(ctx)
	if err != nil {
		return err
	}
	var total int64
	for row, err := range b.db.Scan(ctx, keys.Users, kv.ScanOptions{At: now}) {
		amount, err := balance(row, err)
		if err != nil {
			return err
		}
		total += amount
	}
	if total != 0 {
		return fmt.Errorf("the accounts sum to %d at %d", total, now)
	}
	return nil
}

// during keeps transfers and audits going while disturb runs, then compares the books.
func (b *bank) during(ctx context.Context, t *testing.T, disturb func(progress func())) {
	var stop atomic.Bool
	group, running := errgroup.WithContext(ctx)
	for i := range 9 {
		step := b.transfer
		if i == 0 {
			step = b.audit
		}
		group.Go(func() (err error) {
			for err == nil && !stop.Load() {
				err = step(running)
			}
			return err
		})
	}
	disturb(func() {
		for goal := b.transfers.Load() + 10; b.transfers.Load() < goal && running.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	})
	stop.Store(true)
	require.NoError(t, group.Wait())
	for i := range accounts {
		got, err := balance(b.db.Get(ctx, account(i), 0))
		require.NoError(t, err)
		require.Equal(t, b.books[i].Load(), got, "account %d", i)
	}
}

// P2, P4: transfers across ranges are atomic and apply once while leases move and ranges split.
func TestTransfersUnderLeaseMovesAndSplits(t *testing.T) {
	c := servertest.Start(t, 3)
	admin := c.KV(1).Router()
	ctx, b := openBank(t, c)
	b.during(ctx, t, func(progress func()) {
		for i := range 60 {
			key := account(rand.IntN(accounts))
			if i%6 == 0 {
				require.NoError(t, admin.Split(ctx, key, false))
			}
			move := &wire.TransferLease{Store: c.Node(rand.IntN(3)).Store()}
			if _, err := admin.Do(ctx, &wire.Request{Key: key, TransferLease: move}); !api.HasCode(err, api.Code_REFUSED) {
				require.NoError(t, err)
			}
			progress()
		}
	})
}

// P4, X2: the transactions that a crashed node was coordinating are finished or undone, whole.
func TestTransfersSurviveCrashedCoordinators(t *testing.T) {
	c := servertest.Start(t, 3)
	ctx, b := openBank(t, c)
	b.during(ctx, t, func(progress func()) {
		for i := range 2 {
			progress()
			c.Crash(i)
			progress()
			c.Restart(i)
		}
		progress()
	})
}

// X4: a caller's own ID keeps its first outcome, whichever ranges the transaction crosses.
func TestOwnIDKeepsItsFirstOutcome(t *testing.T) {
	ctx, b := openBank(t, servertest.Start(t, 1))
	commit := func(name, digest string, absent, put int) (*wire.Response, error) {
		return b.db.Router().Commit(ctx, &wire.Commit{Id: &wire.TxnID{Anchor: keys.Txn(name)}, Digest: []byte(digest), Txn: &wire.Txn{
			Conditions: []*wire.Condition{{Key: account(absent), Absent: true}},
			Writes:     []*wire.Write{{Key: account(put), Value: []byte("1")}},
		}})
	}
	first, err := commit("open", "a", 0, 0)
	require.NoError(t, err)
	again, err := commit("open", "a", 0, 0)
	require.NoError(t, err, "its own write must not fail its condition")
	require.True(t, again.Repeated)
	require.Equal(t, first.Timestamp, again.Timestamp)
	for _, absent := range []int{0, 7} {
		_, err = commit("open", "b", absent, 20)
		require.True(t, api.HasCode(err, api.Code_ID_REUSED), "%v", err)
	}

	_, err = commit("refused", "c", 0, 20)
	require.True(t, api.HasCode(err, api.Code_CONDITION_FAILED), "%v", err)
	_, err = b.db.Delete(ctx, account(0))
	require.NoError(t, err)
	_, err = commit("refused", "c", 0, 20)
	require.True(t, api.HasCode(err, api.Code_CONDITION_FAILED), "%v", err)
	_, err = b.db.Get(ctx, account(20), 0)
	require.True(t, api.HasCode(err, api.Code_NOT_FOUND), "%v", err)
}
