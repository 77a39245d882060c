package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// keepWriting puts a value under "k" so many times, with a pause after each.
func keepWriting(c *Cluster, times int, pause time.Duration, value string) {
	for range times {
		c.Must(Put("k", value))
		time.Sleep(pause)
	}
}

func TestFollowersLearnOfCommitsInClumpsThatAreSmallAndRecent(t *testing.T) {
	const entries = 100
	for name, test := range map[string]struct {
		pause                   time.Duration
		bytes, fewest, mostNews int
	}{
		"small and frequent": {time.Millisecond, 10, 3, 7},
		"small and rare":     {100 * time.Millisecond, 10, 15, 25},
		"large":              {time.Millisecond, 8 << 10, entries - 1, entries + 1},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Transfer("k", 1)
				time.Sleep(2 * time.Second)
				var news atomic.Int64
				var last, commit atomic.Uint64
				id := c.Route("k").Range.Id
				c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
					if to == 2 && m.Range == id && m.Kind == wire.RangeMessage_RAFT {
						last.Store(m.Index + uint64(len(m.Entries)))
						if commit.Swap(m.Commit) != m.Commit {
							news.Add(1)
						}
					}
					return true
				})
				keepWriting(c, entries, test.pause, strings.Repeat("v", test.bytes))
				require.GreaterOrEqual(t, int(news.Load()), test.fewest)
				require.LessOrEqual(t, int(news.Load()), test.mostNews)
				time.Sleep(1200 * time.Millisecond)
				require.Equal(t, last.Load(), commit.Load(), "a quiet range withholds nothing")
			})
		})
	}
}

func TestALeaderThatOnlyGlancesStillNoticesALostAppend(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 1)
		before := probe.Count("leader_tick_was_a_glance")
		keepWriting(c, 100, 30*time.Millisecond, "v")
		require.Greater(t, probe.Count("leader_tick_was_a_glance"), before+5)

		id := c.Route("k").Range.Id
		// Each loss comes at another point between two whole ticks.
		for round := range 8 {
			keepWriting(c, 20+3*round, 30*time.Millisecond, "v")
			var lost, acknowledged atomic.Uint64
			c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
				if m.Range == id && from == 3 && !m.Reject && m.Index != 0 {
					acknowledged.Store(m.Index)
				}
				return m.Range != id || to != 3 || len(m.Entries) == 0 || !lost.CompareAndSwap(0, m.Entries[0].Index)
			})
			keepWriting(c, 1, 500*time.Millisecond, "v")
			require.NotZero(t, lost.Load())
			require.GreaterOrEqual(t, acknowledged.Load(), lost.Load())
		}
	})
}
