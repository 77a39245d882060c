package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func (c *cluster) splitAt(bounds ...string) {
	for _, bound := range bounds {
		require.NoError(c.t, c.admin.db().Split(c.t.Context(), []byte(bound)))
	}
}

func TestLimitedProgramWorksWhileRangesChange(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	c.splitAt("a-secret", "b-secret", "own/5", "p-secret", "q-secret", "z-secret")
	root, db := c.admin.db(), c.issue(team).db()
	c.must(root.Put(ctx, []byte("shared/step"), []byte("1")))
	began, err := db.Now(ctx)
	require.NoError(t, err)

	const writers, each = 4, 30
	var writing sync.WaitGroup
	for w := range writers {
		writing.Go(func() {
			for i := range each {
				_, err := db.Update(ctx, func(tx *waybill.Tx) error {
					if _, err := tx.Get([]byte("shared/step")); err != nil {
						return err
					}
					for _, err := range tx.Scan(waybill.Prefix("own/"), waybill.Reverse(), waybill.Limit(2)) {
						if err != nil {
							return err
						}
					}
					return tx.Put(fmt.Appendf(nil, "own/%d/%d/%d", i%10, w, i), nil)
				})
				assert.NoError(t, err)
			}
		})
	}
	for i, key := range []string{"own/0", "own/7", "shared/step", "own/3"} {
		c.splitAt(key, fmt.Sprint("o", i, "-secret"), fmt.Sprint("r", i, "-secret"))
		require.NoError(t, root.TransferLease(ctx, []byte(key), 1+i%3))
	}
	require.NoError(t, root.Merge(ctx, []byte("own/0")))
	writing.Wait()

	own := waybill.Prefix("own/")
	require.Len(t, collect(t, db.Scan(ctx, own)), writers*each)
	require.Len(t, collect(t, c.issue(team).db().Scan(ctx, own, waybill.Reverse())), writers*each)
	require.Len(t, lastAuthors(t, db.Changes(ctx, own, began, 0)), writers*each)
	_, err = db.Put(ctx, []byte("shared/step"), nil)
	require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	_, err = db.Get(ctx, []byte("payroll/1"))
	require.ErrorIs(t, err, waybill.ErrPermissionDenied)
}

func TestLimitedCallerSeesNoBoundAmongOthersKeys(t *testing.T) {
	c := startCluster(t, 2)
	c.splitAt("a-secret", "b-secret", "own/5", "p-secret", "z-secret")
	limited, own := c.issue(team), keys.UserSpan([]byte("own/"), []byte("own0"))
	var heard bytes.Buffer
	for node := range 2 {
		stream := limited.stream(node)
		for _, holder := range []int{1, 2} {
			require.NoError(t, c.admin.db().TransferLease(t.Context(), []byte("own/"), holder))
			for _, req := range []*wire.Request{
				{Key: own.Start, Lookup: &wire.Lookup{}},
				{Key: own.End, Lookup: &wire.Lookup{Reverse: true}},
				{Key: keys.Txns.Start, End: keys.Users.End, Lookup: &wire.Lookup{}},
				{Key: own.Start, End: own.End, Scan: &wire.Scan{}},
				{Key: own.Start, End: own.End, Scan: &wire.Scan{Reverse: true}},
				{Key: keys.User([]byte("own/6")), End: own.End, Scan: &wire.Scan{}},
			} {
				require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{req}}))
				for in := new(wire.ResponseBatch); len(in.Responses) == 0; {
					frame, err := stream.RecvFrame()
					require.NoError(t, err)
					heard.Write(frame)
					require.NoError(t, in.UnmarshalVT(frame))
				}
			}
		}
	}
	for node := range 2 {
		answer, err := callBatched(t, api.NewBatchClient(limited.dial(node)), &api.Call{Id: 1, Hint: true, Get: &api.GetRequest{Key: []byte("own/1")}})
		require.NoError(t, err)
		heard.WriteString(answer.String())
	}
	require.Contains(t, heard.String(), "own/5")
	require.NotContains(t, heard.String(), "secret")

	now, err := limited.db().Now(t.Context())
	require.NoError(t, err)
	for node := range 2 {
		idle, err := wire.NewFeedClient(limited.dial(node)).Idle(t.Context())
		require.NoError(t, err)
		require.NoError(t, idle.Send(&wire.IdleRequest{Key: keys.Users.Start, End: keys.Users.End, Since: uint64(now) - 1, Until: uint64(now)}))
		resp, err := idle.Recv()
		require.NoError(t, err)
		require.Empty(t, resp.Steps)
	}
}

// W3: an early read names the counters to which the commit that it shows has added.
func TestLimitedCallerLearnsNoCounterOfOthers(t *testing.T) {
	c := startCluster(t, 1)
	db, stream := c.admin.db(), c.issue(team).stream(0)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = db.Update(ctx, func(tx *waybill.Tx) error {
					_, _ = tx.GetForUpdate([]byte("own/hot"))
					return errors.Join(tx.Put([]byte("own/hot"), nil), tx.Add([]byte("own/total"), 1), tx.Add([]byte("secret"), 1))
				})
			}
		})
	}
	ask := func(req *wire.Request) *wire.Response {
		req.Key = keys.User([]byte("own/hot"))
		require.NoError(t, stream.Send(&wire.RequestBatch{Requests: []*wire.Request{req}}))
		in := new(wire.ResponseBatch)
		for len(in.Responses) == 0 {
			frame, err := stream.RecvFrame()
			require.NoError(t, err)
			require.NoError(t, in.UnmarshalVT(frame))
		}
		return in.Responses[0]
	}
	var counters [][]byte
	for owner, end := uint64(1), time.Now().Add(time.Minute); len(counters) == 0 && time.Now().Before(end); owner++ {
		counters = ask(&wire.Request{Get: &wire.Get{LockOwner: owner, Early: true, Claim: &wire.Claim{Since: uint64(time.Now().UnixNano())}}}).Counters
		ask(&wire.Request{Unlock: &wire.Unlock{LockOwner: owner}})
	}
	require.Equal(t, [][]byte{keys.User([]byte("own/total"))}, counters)
}

func TestLimitedCallersHaveTheirOwnTransactionIDs(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	root, limited := c.admin.db(), c.issue(team)
	rival := c.issue(auth.Subject{Name: "rival", Role: auth.Write, Prefixes: []string{"own/"}, IDs: auth.OwnIDs})
	count := func() *waybill.Txn { return waybill.NewTxn().Add([]byte("own/n"), 1).WithID("order-1") }
	c.must(root.Exec(ctx, count()))
	status, err := api.NewKVClient(limited.dial(0)).TxnStatus(ctx, &api.TxnStatusRequest{Id: "order-1"})
	require.NoError(t, err)
	require.Equal(t, api.TxnStatusResponse_NOT_COMMITTED, status.State)

	first, err := limited.db().Exec(ctx, count())
	require.NoError(t, err)
	c.must(rival.db().Exec(ctx, count()))
	// A renewed certificate has the same IDs, by any interface.
	repeat, err := api.NewKVClient(c.issue(team).dial(0)).Txn(ctx, &api.TxnRequest{
		Id: "order-1", Writes: []*api.TxnRequest_Write{{Kind: api.TxnRequest_Write_ADD, Key: []byte("own/n"), Delta: 1}},
	})
	require.NoError(t, err)
	require.Equal(t, uint64(first.Timestamp), repeat.Timestamp)
	sum, err := root.Get(ctx, []byte("own/n"))
	require.NoError(t, err)
	require.Equal(t, "3", string(sum))

	others, err := root.Exec(ctx, waybill.NewTxn().Put([]byte("payroll/1"), nil))
	require.NoError(t, err)
	_, err = api.NewKVClient(limited.dial(0)).TxnStatus(ctx, &api.TxnStatusRequest{Id: others.ID})
	require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
}

func TestRevocationSparesTheCallerAndTheNodes(t *testing.T) {
	c, ctx := startCluster(t, 2), t.Context()
	for _, needed := range []*caller{c.admin, c.servers} {
		_, err := c.admin.db().RevokeCertificate(ctx, needed.serial(), "")
		require.ErrorIs(t, err, waybill.ErrRefused)
	}
	first, err := c.admin.db().RevokeCertificate(ctx, "00:AB", "lost")
	require.NoError(t, err)
	c.must(c.admin.db().RevokeCertificate(ctx, "ab", ""))
	listed, err := c.admin.db().Revocations(ctx)
	require.NoError(t, err)
	require.Equal(t, []waybill.Revocation{{Serial: "ab", Name: "lost", Timestamp: first.Timestamp, Author: "root"}}, listed)
}

// W3: a watch would tell when a key is written.
func TestLimitedCallerWatchesNoKeyOfOthers(t *testing.T) {
	c := startCluster(t, 1)
	limited := c.issue(team)
	_, err := limited.db().Wait(t.Context(), []byte("secret/1"), 1)
	require.ErrorIs(t, err, waybill.ErrPermissionDenied)
	_, err = limited.db().Put(t.Context(), []byte("own/1"), nil)
	require.NoError(t, err)
	stream, err := wire.NewFeedClient(limited.dial(0)).Watch(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&wire.WatchRequest{Begin: []*wire.WatchRequest_Watch{
		{Id: 1, Key: keys.User([]byte("own/1"))}, {Id: 2, Key: keys.User([]byte("secret/1"))}, {Id: 3, Key: keys.System("settings", nil)}, {Id: 4},
	}}))
	var resp *wire.WatchResponse
	for len(resp.GetEnded()) == 0 {
		resp, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Equal(t, []uint64{1}, resp.Begun)
	require.Subset(t, resp.Ended, []uint64{2, 3, 4})
}
