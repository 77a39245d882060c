package kvservice_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

// inCells puts stores 1 to 3 in one cell, and each other in a cell of its own.
func inCells(config *route.NodeConfig) {
	config.Cells = func() map[wire.StoreID]uint32 { return map[wire.StoreID]uint32{1: 1, 2: 1, 3: 1, 4: 2, 5: 3, 6: 4} }
}

func relayed() uint64 { return probe.Counts()["get_passed_on_by_relay"] }

// crowd has clients read and increment one key for a time. It returns the increments and the longest wait.
func (c *cluster) crowd(clients []*route.Router, each float64, d time.Duration) (increments int64, longest time.Duration) {
	var running sync.WaitGroup
	var mu sync.Mutex
	var done atomic.Int64
	ctx := c.within(d + 5*time.Second)
	for _, r := range clients {
		running.Go(func() {
			loadgen.OpenLoop(c.t.Context(), time.Now(), d, each, func(due time.Time) {
				var err error
				if rand.IntN(100) > 0 {
					_, err = r.Get(ctx, key("a"), 0)
				} else if _, err = r.Commit(ctx, increment("a", rand.Uint64())); err == nil {
					done.Add(1)
				}
				assert.NoError(c.t, err)
				mu.Lock()
				defer mu.Unlock()
				longest = max(longest, time.Since(due))
			})
		})
	}
	running.Wait()
	return done.Load(), longest
}

func TestBusyClientsGoThroughRelaysAndOutlastThem(t *testing.T) {
	simulate(t, func(c *cluster) {
		var clients []*route.Router
		for range 50 {
			clients = append(clients, c.open(6))
		}
		time.Sleep(time.Minute) // A new client makes detours.
		before := relayed()
		few, _ := c.crowd(clients[:12], 4500, 400*time.Millisecond)
		require.Equal(c.t, before, relayed(), "a node can afford twelve streams")
		more, _ := c.crowd(clients, 400, 600*time.Millisecond)
		require.Equal(c.t, before, relayed(), "a relay saves a quiet client no packets")

		time.AfterFunc(600*time.Millisecond, func() { c.silence(2, client) })
		time.AfterFunc(700*time.Millisecond, c.nodes[3].kill)
		busy, longest := c.crowd(clients, 4400, 900*time.Millisecond)
		require.Greater(c.t, relayed(), before+1000)
		require.Less(c.t, longest, 2*time.Second)
		require.Equal(c.t, fmt.Sprint(few+more+busy), c.value("a"))

		time.Sleep(time.Second)
		before = relayed()
		for _, r := range clients {
			c.mustGet(r, "a")
		}
		require.Equal(c.t, before, relayed())
	}, inCells)
}

// P3, P5: a get that a relay passes on keeps its timestamp, and a read of the present is fresh.
func TestGetsThroughRelaysAreOfTheTimeThatWasAskedFor(t *testing.T) {
	simulate(t, func(c *cluster) {
		var clients []*route.Router
		for range 50 {
			clients = append(clients, c.open(6))
		}
		time.Sleep(time.Minute)
		ctx := c.within(10 * time.Second)
		first, err := clients[0].Commit(ctx, increment("b", 1))
		require.NoError(c.t, err)
		var busy sync.WaitGroup
		defer busy.Wait()
		before, began := relayed(), time.Now()
		busy.Go(func() { c.crowd(clients, 4400, time.Second) })
		for i := 0; time.Since(began) < time.Second; i++ {
			time.Sleep(time.Millisecond)
			r := clients[i%len(clients)]
			_, err := r.Commit(ctx, increment("b", uint64(i+2)))
			require.NoError(c.t, err)
			found, err := r.Get(ctx, key("b"), 0)
			require.NoError(c.t, err)
			require.Equal(c.t, fmt.Sprint(i+2), string(found.Value))
			found, err = r.Get(ctx, key("b"), first.Timestamp)
			require.NoError(c.t, err)
			require.Equal(c.t, first.Timestamp, found.ReadAt)
		}
		require.Greater(c.t, relayed(), before+1000)
	}, inCells)
}
