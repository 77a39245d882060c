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

func (c *cluster) directoryRows() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, row := range c.rows {
		if keys.Directory.Contains(row.Key) {
			n++
		}
	}
	return n
}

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
		require.NoError(c.t, c.nodes[2].server.Publish(c.t.Context(), old))
		require.Equal(c.t, []string{"", "m"}, c.starts(c.open(6)))
	})
}

func TestChangedDescriptorsArePublishedOnceTheDirectoryServes(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.place(keys.Directory.Start, 0)
		store, desc := c.nodes[1].store, c.route(key("a")).Range
		c.mu.Lock()
		store.changed = []*wire.Descriptor{desc}
		c.mu.Unlock()
		store.signal <- struct{}{}
		time.Sleep(time.Minute)
		require.Zero(c.t, c.directoryRows())
		c.place(keys.Directory.Start, 2)
		time.Sleep(time.Second)
		require.Equal(c.t, 1, c.directoryRows())
	})
}

// R5: the directory is only a hint. A range that has left all the replicas in its row is still found,
// and the row is put right.
func TestStaleRowHeals(t *testing.T) {
	simulate(t, func(c *cluster) {
		require.NoError(c.t, c.nodes[1].server.Publish(c.t.Context(), c.route(key("a")).Range))
		r := c.open(1)
		c.mustGet(r, "z")
		c.splitQuietly("m")
		c.place(key("z"), 5, 5)
		require.Less(c.t, c.mustGet(r, "z"), time.Second)
		time.Sleep(time.Second)
		listed, err := c.nodes[4].router.Locate(c.t.Context(), key("z"), false)
		require.NoError(c.t, err)
		require.Equal(c.t, c.route(key("z")).Range.Generation, listed.Range.Generation)
	})
}

func TestRangesAreFoundWithoutTheDirectory(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.splitQuietly("g", "p")
		c.place(key("h"), 4, 4, 5)
		c.place(keys.Directory.Start, 0)
		r := c.open(6)
		require.Less(c.t, c.mustGet(r, "h"), 2*time.Second)
		require.Equal(c.t, []string{"", "g", "p"}, c.starts(r))
	})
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
		require.NoError(c.t, c.nodes[6].server.Publish(c.t.Context(), c.route(key("a")).Range))
		for _, n := range c.nodes {
			n.router.Learn(c.route(key("a")))
		}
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
			require.Equal(c.t, want.String(), got.String())
		}
	})
}
