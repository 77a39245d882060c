package kvservice_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/route"
)

const manyRanges = 15_000

func nameOf(i int) string { return fmt.Sprintf("%06d", i) }

// spreadRanges deals many ranges out over the stores, and waits until every node has heard of them.
func (c *cluster) spreadRanges() {
	c.mu.Lock()
	c.routes = c.routes[:len(c.routes)-1]
	for i, start := 0, keys.Users.Start; i < manyRanges; i++ {
		store := func(n int) wire.StoreID { return wire.StoreID(1 + (i+n)%nodeCount) }
		desc := &wire.Descriptor{Id: uint64(i + 4), Start: start, End: key(nameOf(i + 1)), Generation: 2, Replicas: replicasOn(store(0), store(1), store(2))}
		if start = desc.End; i == manyRanges-1 {
			desc.End = keys.Users.End
		}
		c.routes = append(c.routes, &wire.Route{Range: desc, Holder: store(i / nodeCount % 3), Term: 2})
	}
	c.mu.Unlock()
	time.Sleep(7 * time.Second)
}

func TestNewClientsGoStraightToEveryHolderAndSoonKnowThemAll(t *testing.T) {
	const clients, reads = 96, 2
	simulate(t, func(c *cluster) {
		c.spreadRanges()
		var routers []*route.Router
		for range clients {
			routers = append(routers, c.open(1))
		}
		began := time.Now()
		var crowd errgroup.Group
		for _, r := range routers {
			for range reads {
				crowd.Go(func() (err error) {
					for i := 0; i < 10 && err == nil; i++ {
						_, err = r.Do(c.t.Context(), get(nameOf(rand.IntN(manyRanges))))
					}
					return err
				})
			}
		}
		require.NoError(c.t, crowd.Wait())
		require.Less(c.t, time.Since(began), 50*time.Millisecond, "no request waits for the whole table")
		require.Equal(c.t, clients*reads*10, c.takeRequests(), "none was redirected")

		time.Sleep(time.Second)
		for _, r := range routers {
			for i := rand.IntN(100); i < manyRanges; i += 100 {
				require.Equal(c.t, c.routes[3+i].Holder, r.Cached(key(nameOf(i)), false).GetHolder())
			}
		}
	})
}

func TestAShortCommandFetchesFewRoutes(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.spreadRanges()
		c.mustGet(c.open(1), nameOf(7000))
		time.Sleep(time.Second)
		require.Less(c.t, c.clientBytes.Load(), int64(16<<10))
	})
}

func TestLeaseMovesReachEveryNode(t *testing.T) {
	simulate(t, func(c *cluster) {
		time.Sleep(time.Second)
		c.place(key("a"), 2)
		old, moved := c.nodes[1].store, c.route(key("a"))
		c.mu.Lock()
		old.moves = []*wire.Move{{Range: moved.Range.Id, Start: moved.Range.Start, Holder: 2, Term: moved.Term}}
		c.mu.Unlock()
		old.signal <- struct{}{}
		time.Sleep(time.Second)
		for _, n := range c.nodes {
			require.EqualValues(c.t, 2, n.router.Cached(key("a"), false).Holder)
		}
	})
}

func TestANodeClosesConnectionsThatItNoLongerUses(t *testing.T) {
	simulate(t, func(c *cluster) {
		time.Sleep(time.Second)
		following, r := c.conns[6].Load(), c.nodes[6].router
		for range 2 {
			for _, store := range c.Stores() {
				conn, err := r.Conn(c.t.Context(), store)
				require.NoError(c.t, err)
				_, err = wire.NewRoutingClient(conn).Nodes(c.t.Context(), &wire.NodesRequest{})
				require.NoError(c.t, err)
			}
			require.Less(c.t, c.mustGet(r, "a"), time.Millisecond)
			require.Equal(c.t, following+2*nodeCount, c.conns[6].Load())
			time.Sleep(90 * time.Second)
			require.Equal(c.t, following, c.conns[6].Load())
		}
	})
}

// The nodes stand as 1 2 3 4 over 5 6, so that 6 talks to 2 and 5, and through them to 1.
func TestInALargeClusterRequestsGoByTheGrid(t *testing.T) {
	simulate(t, func(c *cluster) {
		time.Sleep(time.Second)
		following, r := c.conns[6].Load(), c.nodes[6].router
		c.mustGet(r, "a")
		require.Equal(c.t, 1, c.takeRequests())
		require.Equal(c.t, following+1, c.conns[6].Load())
		heal := c.silence(1, 6)
		require.Less(c.t, c.mustGet(r, "a"), time.Millisecond)
		heal()

		for i, corner := range []wire.StoreID{5, 2} {
			c.nodes[corner].kill()
			_, err := r.Commit(c.within(time.Second), increment("a", uint64(i)))
			require.NoError(c.t, err)
		}
		require.Equal(c.t, "2", c.value("a"))
	}, func(config *route.NodeConfig) { config.DirectPeers = 4 })
}

func TestOfALongListOnlySomeEndpointsAreAskedUnlessTheyAreDown(t *testing.T) {
	simulate(t, func(c *cluster) {
		var endpoints []string
		for _, store := range c.Stores() {
			endpoints = append(endpoints, address(store))
		}
		var lastAsked atomic.Bool
		options := c.options(client)
		dial := options.Dial
		options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			lastAsked.CompareAndSwap(false, addr == address(nodeCount))
			return dial(ctx, addr)
		}
		r, err := route.Open(c.within(time.Second), endpoints, options)
		require.NoError(c.t, err)
		time.Sleep(time.Minute)
		r.Close()
		require.False(c.t, lastAsked.Load())

		for store := range wire.StoreID(nodeCount - 1) {
			c.nodes[store+1].kill()
		}
		r, err = route.Open(c.within(time.Second), endpoints, options)
		require.NoError(c.t, err)
		r.Close()
	})
}

func TestNewClientIsServedThroughItsFirstNodeWhileItLearns(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.spreadRanges()
		read := func(r *route.Router, gets int) {
			for range gets {
				_, err := r.Get(c.within(time.Second), key(nameOf(rand.IntN(manyRanges))), 0)
				require.NoError(c.t, err)
				time.Sleep(5 * time.Millisecond)
			}
		}
		for i := range nodeCount {
			c.mustGet(c.nodes[1].router, nameOf(i))
		}
		r := c.open(1)
		heal := c.silence(2, client)
		var learning errgroup.Group
		learning.Go(func() error {
			_, err := r.Get(c.within(time.Minute), key(nameOf(1)), 0) // It waits for a connection to node 2.
			return err
		})
		time.Sleep(10 * time.Millisecond)
		conns, before := c.conns[client].Load(), relayed()
		read(r, 20)
		require.Greater(c.t, relayed(), before)
		require.Equal(c.t, conns, c.conns[client].Load())
		heal()
		require.NoError(c.t, learning.Wait())

		read(r, 1000)
		before = relayed()
		read(r, 100)
		require.Equal(c.t, before, relayed(), "it has all routes and connections")
	})
}

func TestNewClientOutlastsItsFirstNode(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(6)
		c.silence(6, client)
		var gets errgroup.Group
		for range 20 {
			gets.Go(func() error {
				_, err := r.Get(c.within(2*time.Second), key("a"), 0)
				return err
			})
		}
		require.NoError(c.t, gets.Wait())
	})
}

// The node's table still names the old holder, which names the node.
func TestNodeServesAGetWhoseLeaseHasJustComeToIt(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.mustGet(c.nodes[2].router, "a")
		r := c.open(2)
		c.place(key("a"), 2)
		c.takeRequests()
		_, err := r.Get(c.within(time.Millisecond), key("a"), 0)
		require.NoError(c.t, err)
		require.Equal(c.t, 1, c.takeRequests())
	})
}
