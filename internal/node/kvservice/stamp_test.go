package kvservice_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/client/route"
)

// S11, in all of this file. Only node 1 knows of runs. The others, which hold the keys, ignore them as the last release does.

func besideOldNodes(t *testing.T, test func(c *cluster, present *atomic.Uint64)) {
	var present atomic.Uint64
	present.Store(1)
	simulate(t, func(c *cluster) {
		c.place(key("a"), 2)
		test(c, &present)
	}, func(config *route.NodeConfig) {
		if config.Self == 1 {
			config.Run = func() run.Run { return run.Run{ID: run.ID(present.Load())} }
		}
	})
}

func (c *cluster) getInRun(r *route.Router, id uint64) error {
	req := get("a")
	req.Run = id
	_, err := r.Do(c.within(time.Minute), req)
	return err
}

func TestRouterChecksAStampInPlaceOfAnOldHolder(t *testing.T) {
	for name, router := range map[string]func(*cluster) *route.Router{
		"a client that knows the new node": func(c *cluster) *route.Router { return c.open(1) },
		"a client that does not":           func(c *cluster) *route.Router { return c.open(2) },
		"a gateway":                        func(c *cluster) *route.Router { return c.nodes[1].router },
	} {
		t.Run(name, func(t *testing.T) {
			besideOldNodes(t, func(c *cluster, present *atomic.Uint64) {
				r := router(c)
				require.NoError(c.t, c.getInRun(r, 1))
				requireCode(c.t, api.Code_CONFLICT, c.getInRun(r, 7))
				req := get("a")
				req.Run = 7
				require.Nil(c.t, r.TryReads(c.within(time.Minute), []*wire.Request{req})[0])
				present.Store(2)
				c.nodes[2].kill()
				c.place(key("a"), 1)
				c.mustGet(r, "a")
				c.place(key("a"), 3)
				require.Equal(c.t, run.ID(2), r.Run())
				require.NoError(c.t, c.getInRun(r, 2))
				requireCode(c.t, api.Code_CONFLICT, c.getInRun(r, 1))
			})
		})
	}
}

func TestRunOutlastsTheLastNewNodeOnlyThroughNodesThatStayedUp(t *testing.T) {
	besideOldNodes(t, func(c *cluster, _ *atomic.Uint64) {
		r := c.open(1)
		require.NoError(c.t, c.getInRun(r, 1))
		c.nodes[1].kill()
		c.place(key("a"), 3)
		require.NoError(c.t, c.getInRun(r, 1), "node 2 has been up all the time")

		c.nodes[2].kill()
		c.nodes[3].kill()
		c.place(key("a"), 4, 4, 5, 6)
		c.nodes[4].store.signal <- struct{}{}
		commit := increment("a", 1)
		_, err := r.SendCommit(c.within(time.Minute), commit, 1, false)
		requireCode(c.t, api.Code_CONFLICT, err)
		require.Empty(c.t, c.value("a"))
		require.Zero(c.t, r.Run(), "later transactions would fail too")
	})
}
