package rescue_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// supplies has the power supply of each node's latest run, by the node's address.
type supplies map[string]*supply

// A supply lets a node send until it is cut.
type supply struct{ cut atomic.Bool }

// connect gives a node that is about to start a supply of its own.
func (all supplies) connect(cfg *server.Config) {
	s, dial := &supply{}, cfg.Dial
	if dial == nil {
		dial = socket.Dial
	}
	all[cfg.Listener.Addr().String()] = s
	cfg.Listener = poweredListener{cfg.Listener, s}
	cfg.Dial = func(ctx context.Context, address string) (net.Conn, error) { return s.feed(dial(ctx, address)) }
}

func (s *supply) feed(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return poweredConn{conn, s}, nil
}

type poweredListener struct {
	net.Listener
	supply *supply
}

func (l poweredListener) Accept() (net.Conn, error) { return l.supply.feed(l.Listener.Accept()) }

type poweredConn struct {
	net.Conn
	supply *supply
}

func (c poweredConn) Write(data []byte) (int, error) {
	if c.supply.cut.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

// cutPower stops a node and leaves it what it had synced, without what an orderly stop would add.
func (c *cluster) cutPower(i int) { c.cutPowerAndLinger(i, 0) }

// cutPowerAndLinger silences the node before it copies the disk. The node runs on until it is stopped, and a peer
// that heard of a later write would rightly take the copy for an old disk.
func (c *cluster) cutPowerAndLinger(i int, linger time.Duration) {
	c.supplies[c.Endpoints()[i]].cut.Store(true)
	synced := c.CopyDisk(i)
	time.Sleep(linger)
	c.SetDisk(i, synced)
}

func TestSurvivorsThatLostPowerOneAfterAnotherAcceptEachOther(t *testing.T) {
	c := start(t, 3)
	c.put(key(1), "v")
	c.Stop(2)
	c.cutPowerAndLinger(0, time.Second)
	c.rescue(3)
	require.Equal(t, "v", string(must(c.db.Get(c.ctx, key(1)))))
}
