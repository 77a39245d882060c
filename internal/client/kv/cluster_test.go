package kv_test

import (
	"context"
	"iter"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// These tests drive package kv through the Go client, against real nodes.

const patience = time.Minute

// fixture is a cluster and a client of it.
type fixture struct {
	*waybill.DB
	t       *testing.T
	ctx     context.Context
	cluster *servertest.Cluster
}

// start runs a cluster whose ranges start at the given keys.
func start(t *testing.T, nodes int, splits []string, configure ...func(*server.Config)) *fixture {
	t.Parallel()
	f := &fixture{t: t, cluster: servertest.Start(t, nodes, configure...)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	f.ctx = ctx
	f.DB = f.connect()
	for _, key := range splits {
		require.NoError(t, f.Split(ctx, []byte(key)))
	}
	return f
}

// tinyPages makes every scan take many pages, some of them empty.
func tinyPages(c *server.Config) { c.Limits.PageBytes, c.Limits.PageScanned = 64, 3 }

func (f *fixture) connect(opts ...waybill.Option) *waybill.DB {
	db, err := waybill.Open(f.ctx, f.cluster.Endpoints(), opts...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { db.Close() })
	return db
}

// put writes keys and values, given in turn, in one transaction.
func (f *fixture) put(pairs ...string) waybill.Timestamp {
	txn := waybill.NewTxn()
	for i := 0; i < len(pairs); i += 2 {
		txn.Put([]byte(pairs[i]), []byte(pairs[i+1]))
	}
	result, err := f.Exec(f.ctx, txn)
	require.NoError(f.t, err)
	return result.Timestamp
}

// all returns a scan's rows as "key=value".
func (f *fixture) all(rows iter.Seq2[waybill.Row, error]) (found []string) {
	f.t.Helper()
	for row, err := range rows {
		require.NoError(f.t, err)
		found = append(found, string(row.Key)+"="+string(row.Value))
	}
	return found
}

func (f *fixture) text(value []byte, err error) string {
	f.t.Helper()
	require.NoError(f.t, err)
	return string(value)
}

func scanError[T any](rows iter.Seq2[T, error]) error {
	for _, err := range rows {
		if err != nil {
			return err
		}
	}
	return nil
}

// lossyNetwork loses replies. While it is deaf, requests get through and nothing comes back. A
// connection that has lost anything stays silent until hearing returns, and then breaks.
type lossyNetwork struct{ deaf atomic.Bool }

func (n *lossyNetwork) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := socket.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &lossyConn{Conn: conn, network: n}, nil
}

type lossyConn struct {
	net.Conn
	network *lossyNetwork
	closed  atomic.Bool
}

func (c *lossyConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.network.deaf.Load() {
		return n, err
	}
	for c.network.deaf.Load() && !c.closed.Load() {
		time.Sleep(time.Millisecond)
	}
	return 0, net.ErrClosed
}

func (c *lossyConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

// distantConn delays what is written to it, while its switch is on.
type distantConn struct {
	net.Conn
	on *atomic.Bool
}

func (c distantConn) Write(b []byte) (int, error) {
	if c.on.Load() {
		time.Sleep(30 * time.Millisecond)
	}
	return c.Conn.Write(b)
}
