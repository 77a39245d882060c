package gateway_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

type slowConn struct {
	net.Conn
	on *atomic.Bool
}

func (c slowConn) Write(b []byte) (int, error) {
	if c.on.Load() {
		time.Sleep(30 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

var anchor, part, other = []byte("a"), []byte("z"), []byte("y")

// startApart returns a cluster in which the clock of anchor's holder is ahead of that of the other two keys', and a stub
// that calls the latter.
func startApart(t *testing.T) (*waybill.DB, api.KVClient) {
	t.Parallel()
	ctx := t.Context()
	var slow atomic.Bool
	c := servertest.Start(t, 3, func(c *server.Config) {
		first, self := c.Join[0], c.Listener.Addr().String()
		ahead := time.Duration(slices.Index(c.Join, self)) * hlc.MaxOffset / 4
		c.Wall = func() time.Time { return time.Now().Add(ahead) }
		// Any message raises its receiver's clock, so the first node must hear the others late.
		c.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil || addr != first || self == first {
				return conn, err
			}
			return slowConn{conn, &slow}, nil
		}
	})
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	require.NoError(t, db.Split(ctx, []byte("m")))
	// The balancer leaves a lease alone only if it was moved by hand, so each goes by way of node 2.
	require.Eventually(t, func() bool {
		return errors.Join(db.TransferLease(ctx, anchor, 2), db.TransferLease(ctx, anchor, 3),
			db.TransferLease(ctx, part, 2), db.TransferLease(ctx, part, 1)) == nil
	}, time.Minute, 50*time.Millisecond)

	slow.Store(true)
	return db, stub(t, c.Endpoints()[0])
}

// A first read may miss a commit in another range. Both of the manual's ways to only read must see it.
func TestTransactionThatOnlyReadsMissesNoCommit(t *testing.T) {
	db, client := startApart(t)
	ctx := t.Context()
	for i := range 10 {
		value := []byte(strconv.Itoa(i))
		_, err := db.Put(ctx, anchor, value)
		require.NoError(t, err)
		first, err := client.Get(ctx, &api.GetRequest{Key: other})
		require.NoError(t, err)
		now, err := client.Now(ctx, &api.NowRequest{})
		require.NoError(t, err)

		second, err := client.Get(ctx, &api.GetRequest{Key: anchor, AsOf: first.ReadTimestamp})
		require.NoError(t, err)
		_, err = client.Txn(ctx, &api.TxnRequest{ReadTimestamp: first.ReadTimestamp, ReadSpans: []*api.KeySpan{{From: anchor, To: []byte("b")}, {From: other, To: part}}})
		if string(second.Row.GetValue()) == string(value) {
			require.NoError(t, err)
		} else {
			require.True(t, api.HasCode(err, api.Code_CONFLICT), "a stale snapshot committed: %v", err)
		}

		second, err = client.Get(ctx, &api.GetRequest{Key: anchor, AsOf: now.Timestamp})
		require.NoError(t, err)
		require.Equal(t, value, second.Row.GetValue())
	}
}

// A commit across ranges is acknowledged before its parts are resolved, and may lie above the clock of their
// holder. The first read must cover it although it is of another key.
func TestFirstReadIsFreshForItsRange(t *testing.T) {
	db, client := startApart(t)
	ctx := t.Context()
	for i := range 10 {
		value := []byte(strconv.Itoa(i))
		committed, err := db.Exec(ctx, waybill.NewTxn().Put(anchor, value).Put(part, value))
		require.NoError(t, err)
		var first interface{ GetReadTimestamp() uint64 }
		if i%2 == 0 {
			first, err = client.Get(ctx, &api.GetRequest{Key: other})
		} else {
			scan, scanErr := client.Scan(ctx, &api.ScanRequest{Span: &api.KeySpan{From: other, To: part}})
			require.NoError(t, scanErr)
			first, err = scan.Recv()
		}
		require.NoError(t, err)
		require.GreaterOrEqual(t, first.GetReadTimestamp(), uint64(committed.Timestamp), "commit %d", i)
	}
}
