package member

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/test/bubble"
)

// world is a network in memory, for tests on simulated time.
type world struct {
	t     *testing.T
	nodes sync.Map // address to *node
	// tables says that the cluster's own tables serve.
	tables atomic.Bool
}

type node struct {
	*Gossip
	*Table
	disk     vfs.FS
	listener *rpc.Listener
	side     atomic.Int32
	records  atomic.Int64
	stop     func()
}

// Exchange counts what the node takes in.
func (n *node) Exchange(ctx context.Context, news *wire.Gossip) (*wire.Gossip, error) {
	n.records.Add(int64(len(news.Members)))
	return n.Gossip.Exchange(ctx, news)
}

// sided breaks when its two ends are on different sides of a partition.
type sided struct {
	net.Conn
	from, to *node
}

func (c sided) Write(p []byte) (int, error) {
	if c.from.side.Load() != c.to.side.Load() {
		return 0, errors.Join(errors.New("cut off"), c.Close())
	}
	return c.Conn.Write(p)
}

func (w *world) start(store wire.StoreID, address string, disk vfs.FS, seeds ...string) *node {
	n := &node{Table: NewTable(1, &wire.Member{Store: store, Address: address, Protocol: protocol.Newest}), disk: disk, listener: rpc.NewListener(&net.TCPAddr{})}
	saved, err := Load(disk, "/members")
	require.NoError(w.t, err)
	n.Merge(saved)
	options := rpc.Options{Dial: func(_ context.Context, address string) (net.Conn, error) {
		to, ok := w.nodes.Load(address)
		if !ok {
			return nil, errors.New("connection refused")
		}
		conn, far := net.Pipe()
		to.(*node).listener.Hand(far)
		return sided{conn, n, to.(*node)}, nil
	}}
	n.Gossip = NewGossip(Config{
		Table: n.Table, Seeds: func(context.Context) []string { return seeds }, FS: disk, Path: "/members", Logger: slog.New(slog.DiscardHandler),
		TablesNow: w.tablesNow,
		Dial:      func(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, options) },
	})
	server := rpc.NewServer(rpc.Options{})
	wire.RegisterMembersServer(server, n)
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	w.nodes.Store(address, n)
	wg.Go(func() { _ = server.Serve(n.listener) })
	wg.Go(func() { n.Gossip.Run(ctx) })
	n.stop = func() {
		cancel()
		server.Stop()
		wg.Wait()
	}
	w.t.Cleanup(n.stop)
	return n
}

// simulate runs a test on a settled cluster, in which each node's address is its number.
func simulate(t *testing.T, size int, test func(*testing.T, *world, []*node)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t}
		var nodes []*node
		for i := 1; i <= size; i++ {
			nodes = append(nodes, w.start(wire.StoreID(i), strconv.Itoa(i), vfs.NewMem(), "1"))
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		requireLive(t, nodes, nodes, true)
		test(t, w, nodes)
	})
}

func requireLive(t *testing.T, observers, observed []*node, live bool) {
	t.Helper()
	for _, a := range observers {
		for _, b := range observed {
			require.Equal(t, live, a.Live(b.Self()), "what %d thinks of %d", a.Self(), b.Self())
		}
	}
}

func TestNewsReachesEveryNodeWithinASecond(t *testing.T) {
	simulate(t, 24, func(t *testing.T, w *world, nodes []*node) {
		joiner := w.start(99, "99", vfs.NewMem(), "7")
		nodes[3].SetPolicy(&wire.Policy{Revision: 5})
		nodes[4].SetPolicy(&wire.Policy{Revision: 4})
		nodes[5].Update(func(m *wire.Member) { m.State = wire.Member_DRAINING })
		time.Sleep(time.Second)
		requireLive(t, nodes, []*node{joiner}, true)
		for _, n := range append(nodes, joiner) {
			require.EqualValues(t, 5, n.Policy().Revision, "the highest revision wins")
			require.Equal(t, wire.Member_DRAINING, n.Node(6).State)
		}
	})
}

func TestNoNodeWaitsForItsOwnNextCallToLearnNews(t *testing.T) {
	simulate(t, 24, func(t *testing.T, _ *world, nodes []*node) {
		for revision := range uint64(8) {
			nodes[3*revision].SetPolicy(&wire.Policy{Revision: 1 + revision})
			time.Sleep(exchangeInterval / 2)
			for _, n := range nodes {
				require.Equal(t, 1+revision, n.Policy().GetRevision(), "at node %d", n.Self())
			}
			time.Sleep(exchangeInterval)
		}
	})
}

func TestWorkGrowsNoFasterThanTheMemberList(t *testing.T) {
	for _, size := range []int{6, 24} {
		simulate(t, size, func(t *testing.T, _ *world, nodes []*node) {
			const exchanges = 8
			var records int64
			for _, n := range nodes {
				n.records.Store(0)
			}
			time.Sleep(exchanges * exchangeInterval)
			for _, n := range nodes {
				records += n.records.Load()
			}
			require.LessOrEqual(t, records/int64(size*exchanges), int64((partners+1)*size))
		})
	}
}

func TestHalvesFindEachOtherAfterAPartition(t *testing.T) {
	simulate(t, 10, func(t *testing.T, _ *world, nodes []*node) {
		left, right := nodes[:5], nodes[5:]
		for _, n := range right {
			n.side.Store(1)
		}
		time.Sleep(10 * time.Second)
		requireLive(t, left, right, false)
		requireLive(t, left, left, true)
		requireLive(t, right, right, true)
		for _, n := range right {
			n.side.Store(0)
		}
		time.Sleep(2 * time.Second)
		requireLive(t, nodes, nodes, true)
	})
}

func TestClusterRestartsFromDiskWithOneNodeMovedAndOneDead(t *testing.T) {
	simulate(t, 4, func(t *testing.T, w *world, old []*node) {
		old[0].SetPolicy(&wire.Policy{Revision: 3})
		time.Sleep(20 * time.Second)
		for _, n := range old {
			n.stop()
		}
		nodes := []*node{w.start(1, "1", old[0].disk), w.start(2, "2", old[1].disk), w.start(3, "moved", old[2].disk)}
		time.Sleep(2 * time.Second)
		requireLive(t, nodes, nodes, true)
		requireLive(t, nodes, old[3:], false)
		require.Equal(t, "moved", nodes[0].Node(3).Address)
		require.EqualValues(t, 3, nodes[1].Policy().Revision)
	})
}

func TestRestartedNodeOutbidsItsLastRecord(t *testing.T) {
	simulate(t, 3, func(t *testing.T, w *world, nodes []*node) {
		time.Sleep(20 * time.Second)
		nodes[2].Update(func(m *wire.Member) { m.State = wire.Member_DRAINING })
		time.Sleep(time.Second)
		nodes[2].stop()
		w.start(3, "3", vfs.NewMem(), "1")
		time.Sleep(time.Second)
		require.Equal(t, wire.Member_ACTIVE, nodes[1].Node(3).State)
	})
}

// R4: a later life ends the earlier one, however high that one's version.
func TestLaterLifeSupersedes(t *testing.T) {
	simulate(t, 3, func(t *testing.T, w *world, nodes []*node) {
		next := w.start(wire.NewStoreID(3, 1), "new", vfs.NewMem(), "1")
		time.Sleep(2 * time.Second)
		require.Equal(t, []wire.StoreID{1, 2, next.Self()}, nodes[1].Stores())
		require.True(t, nodes[1].Superseded(3))
		require.False(t, nodes[1].Superseded(next.Self()))
		_, known := nodes[1].Address(3)
		require.False(t, known)
		<-nodes[2].Retired()
	})
}

func TestGossipOfAnotherClusterIsRefused(t *testing.T) {
	table := NewTable(1, &wire.Member{Store: 1})
	_, err := NewGossip(Config{Table: table}).Exchange(t.Context(), NewTable(2, &wire.Member{Store: 2}).Since(0))
	require.True(t, api.HasCode(err, api.Code_REFUSED))
	require.Len(t, table.Members(), 1)
}

func FuzzLoad(f *testing.F) {
	valid, err := NewTable(1, &wire.Member{Store: 2, Address: "a"}).Since(0).MarshalVT()
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, content []byte) {
		disk, table := vfs.NewMem(), NewTable(1, &wire.Member{Store: 1})
		require.NoError(t, statefile.Write(disk, "/members", fileVersion, content))
		if saved, err := Load(disk, "/members"); err == nil {
			table.Merge(saved)
		}
		for _, store := range table.Stores() {
			require.Equal(t, store == 1, table.Live(store), "a record from disk is no sign of life")
		}
	})
}

func TestNewestPolicyWinsAndHidesRemovedNodes(t *testing.T) {
	a, b := NewTable(1, &wire.Member{Store: 1}), NewTable(1, &wire.Member{Store: 2, Address: "b"})
	a.Merge(b.Since(0))
	b.SetPolicy(&wire.Policy{Revision: 1})
	a.SetPolicy(&wire.Policy{Revision: 2, Orders: []*wire.Order{{Node: 2, Kind: wire.Order_REMOVED}}})
	a.Merge(b.Since(0))
	b.Merge(a.Since(0))
	require.True(t, b.Removed(2))
	require.Equal(t, []wire.StoreID{1}, a.Stores())
	require.Len(t, a.Everyone(), 2)
	_, known := a.Address(2)
	require.False(t, known)
}
