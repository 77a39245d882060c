package kvservice_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

// starts lists where a router says that users' ranges start.
func (c *cluster) starts(r *route.Router) (starts []string) {
	for route, err := range r.Ranges(c.within(time.Minute), keys.Users) {
		require.NoError(c.t, err)
		starts = append(starts, string(keys.Bare(route.Range.Start)))
	}
	return starts
}

// tell has a range's holder announce its descriptor.
func (c *cluster) tell(key []byte) {
	route := c.route(key)
	c.announce(route.Holder, route.Range)
}

func (c *cluster) announce(store wire.StoreID, desc *wire.Descriptor) {
	s := c.nodes[store].store
	c.mu.Lock()
	s.changed = append(s.changed, desc)
	c.mu.Unlock()
	s.signal <- struct{}{}
	time.Sleep(newsTime)
}

// newsTime is ample for a descriptor to reach every node.
const newsTime = 200 * time.Millisecond

func TestSplitsFromManyNodesAreListedEverywhere(t *testing.T) {
	simulate(t, func(c *cluster) {
		want := []string{""}
		var splits errgroup.Group
		for i := range 100 {
			name := fmt.Sprintf("%03d", i)
			want = append(want, name)
			splits.Go(func() error { return c.nodes[wire.StoreID(1+i%5)].router.Split(c.t.Context(), key(name), false) })
		}
		require.NoError(c.t, splits.Wait())
		time.Sleep(newsTime)
		require.Equal(c.t, want, c.starts(c.open(6)))
		ids := map[uint64]bool{}
		for _, route := range c.routes {
			ids[route.Range.Id] = true
		}
		require.Len(c.t, ids, len(c.routes), "range IDs are unique")
	})
}

// R5: a holder that publishes late cannot replace a newer descriptor.
func TestHighestGenerationWins(t *testing.T) {
	simulate(t, func(c *cluster) {
		old := c.route(key("a")).Range
		require.NoError(c.t, c.nodes[1].router.Split(c.t.Context(), key("m"), false))
		c.announce(2, old)
		require.Equal(c.t, []string{"", "m"}, c.starts(c.open(6)))
	})
}

// R5: a range that has left all the stores that a client knows is found within a second, even if no replica tells.
func TestRangeThatLeftAllKnownStoresIsFound(t *testing.T) {
	for phase := range 20 {
		told := phase == 0
		simulate(t, func(c *cluster) {
			r := c.open(1)
			time.Sleep(time.Minute + time.Duration(phase)*260*time.Millisecond)
			c.mustGet(r, "z")
			c.splitQuietly("m")
			c.place(key("z"), 5, 4, 5)
			began := time.Now()
			if told {
				c.announce(4, c.route(key("z")).Range)
			}
			c.mustGet(r, "z")
			require.Less(c.t, time.Since(began), time.Second)
			time.Sleep(newsTime)
			for _, n := range c.nodes {
				require.Equal(c.t, c.route(key("z")).String(), n.router.Cached(key("z"), false).String())
			}
		})
	}
}

func TestRoutesSpreadWithoutAnyRangeOrNode(t *testing.T) {
	for down := range wire.StoreID(3) {
		simulate(t, func(c *cluster) {
			for _, s := range []span.Span{keys.Vacant, keys.Systems} {
				c.place(s.Start, 0)
			}
			c.nodes[1+down].kill()
			c.nodes[1+(down+1)%3].kill()
			c.splitQuietly("g", "p")
			c.place(key("h"), 4, 4, 5)
			c.tell(key("h"))
			r := c.open(6)
			require.Less(c.t, c.mustGet(r, "h"), time.Millisecond)
			require.Equal(c.t, []string{"", "g", "p"}, c.starts(r))
		})
	}
}

// P4: each row is returned once while ranges split and move under a scan.
func TestEachTilesItsSpan(t *testing.T) {
	for _, test := range []struct {
		parallel int
		reverse  bool
	}{{1, false}, {4, false}, {1, true}, {4, true}} {
		simulate(t, func(c *cluster) {
			r := c.open(4)
			for i := range 40 {
				_, err := r.Commit(c.t.Context(), increment(fmt.Sprintf("%02d", i), 1))
				require.NoError(c.t, err)
			}
			c.splitQuietly("10", "30")
			whole := span.Span{Start: key("05"), End: key("35")}
			var pieces []span.Span
			rows := 0
			build := func(span.Span) *wire.Request { return &wire.Request{Scan: &wire.Scan{Reverse: test.reverse}} }
			require.NoError(c.t, r.Each(c.t.Context(), whole, test.parallel, build, func(covered span.Span, resp *wire.Response) error {
				pieces, rows = append(pieces, covered), rows+len(resp.Rows)
				name := fmt.Sprintf("%02d", len(pieces)*7%40)
				c.splitQuietly(name)
				c.place(key(name), wire.StoreID(1+len(pieces)%3))
				return nil
			}))
			require.Equal(c.t, 30, rows)
			slices.SortFunc(pieces, func(a, b span.Span) int { return bytes.Compare(a.Start, b.Start) })
			next := whole.Start
			for _, piece := range pieces {
				require.Equal(c.t, next, piece.Start)
				next = piece.End
			}
			require.Equal(c.t, whole.End, next)
		})
	}
}

// T2: now is at or above every acknowledged commit, whether or not every range can be asked.
func TestNowPassesEveryCommit(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.splitQuietly("g", "p")
		r := c.open(2)
		for holder, limit := range []time.Duration{2 * hlc.MaxOffset, time.Millisecond} {
			c.place(key("h"), wire.StoreID(holder))
			c.mu.Lock()
			c.last = hlc.Add(c.now(), hlc.MaxOffset-time.Millisecond) // the holders' clocks run ahead
			c.mu.Unlock()
			resp, err := r.Commit(c.t.Context(), increment("z", uint64(holder)))
			require.NoError(c.t, err)
			now, err := r.Now(c.within(limit))
			require.NoError(c.t, err)
			require.GreaterOrEqual(c.t, now, resp.Timestamp)
		}
	})
}

func TestARouteThatOnlyWorksByForwardingIsReplaced(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(6)
		c.mustGet(r, "a")
		c.place(key("a"), 6, 4, 5, 6)
		c.tell(key("a"))
		c.mustGet(r, "a")
		time.Sleep(time.Second)
		c.takeRequests()
		c.mustGet(r, "a")
		require.Equal(c.t, 1, c.takeRequests())
	})
}

func TestACutLeavesBothHalvesInTheCache(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.nodes[5].router
		c.mustGet(r, "a")
		require.NoError(c.t, r.Cut(c.t.Context(), key("m"), false))
		for _, name := range []string{"a", "z"} {
			want, got := c.route(key(name)).Range, r.Cached(key(name), false).GetRange()
			require.Equal(c.t, want.Span(), got.Span())
			require.Equal(c.t, want.Id, got.Id)
		}
	})
}

// All disks were put back, and the range has since gone on from an older generation, on other stores.
func TestClientGivesUpARouteFromALostHistory(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		r.Learn(&wire.Route{Holder: 5, Term: 9, Range: &wire.Descriptor{
			Id: 77, Start: keys.Users.Start, End: keys.Users.End, Generation: 9, Replicas: replicasOn(4, 5, 6),
		}})
		for range 5 {
			require.Less(c.t, c.mustGet(r, "a"), time.Second)
			time.Sleep(time.Second)
		}
		require.Equal(c.t, c.route(key("a")).String(), r.Cached(key("a"), false).String())
	})
}
