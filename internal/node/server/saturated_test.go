package server_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

const cappedReads, coldRows = 500, 8000

func coldKey(i int) []byte { return fmt.Appendf(nil, "cold%05d", i%coldRows) }

// startCapped returns a node with a cached row at key, and coldRows that only its disk has. That gives cappedReads a second.
func startCapped(t *testing.T) cluster {
	var capped atomic.Bool
	turns := rate.NewLimiter(cappedReads, 1)
	c := start(t, 1, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if capped.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".table") {
				time.Sleep(turns.Reserve().Delay() + time.Millisecond)
			}
			return nil
		}))
		cfg.Limits.CacheBytes, cfg.Limits.Admission.Calls = 512<<10, 4096
	})
	t.Cleanup(func() { capped.Store(false) })
	// No range is then busy enough to split, which has a test of its own.
	require.NoError(t, c.db.Split(c.ctx, []byte(key)))
	for first := 0; first < coldRows; first += 500 {
		require.NoError(t, c.db.Split(c.ctx, coldKey(first)))
		_, err := c.db.Update(c.ctx, func(tx *waybill.Tx) error {
			for i := range 500 {
				require.NoError(t, tx.Put(coldKey(first+i), noise(200)))
			}
			return nil
		})
		require.NoError(t, err)
	}
	c.put("v")
	c.Stop(0)
	c.Restart(0)
	c.requireValue("v")
	capped.Store(true)
	return c
}

func TestADiskAtItsCapDelaysNoCachedRow(t *testing.T) {
	const perSecond, seconds = cappedReads * 3 / 2, 8
	c := startCapped(t)
	var calls sync.WaitGroup
	var served atomic.Int64
	took := make([]time.Duration, perSecond*seconds)
	for i := range took {
		time.Sleep(time.Second / perSecond)
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
			defer cancel()
			if _, err := c.db.Get(ctx, coldKey(i)); err == nil {
				served.Add(1)
			}
		})
		calls.Go(func() {
			began := time.Now()
			_, err := c.db.Get(c.ctx, []byte(key))
			assert.NoError(t, err)
			took[i] = time.Since(began)
		})
	}
	status, err := c.db.Status(c.ctx)
	calls.Wait()
	slices.Sort(took)
	t.Logf("cached rows: p50 %v, p99 %v; %d cold reads served", took[len(took)/2], took[len(took)*99/100], served.Load())
	require.Less(t, took[len(took)*99/100], 10*time.Millisecond)
	require.Greater(t, served.Load(), int64(cappedReads*seconds*9/10), "the disk's reads go to calls that still wait")
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Notes), "Node 1's disk is saturated")
	eventually(t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.NotContains(t, fmt.Sprint(status.Notes), "saturated")
	})
}

func TestCallersBeyondADisksQueueWaitAndAreServed(t *testing.T) {
	c := startCapped(t)
	var calls sync.WaitGroup
	for i := range 1500 {
		calls.Go(func() {
			_, err := c.db.Get(c.ctx, coldKey(i))
			assert.NoError(t, err)
		})
		time.Sleep(100 * time.Microsecond)
	}
	calls.Wait()
}

func TestASplitDelaysNoCachedRowWhileTheDiskIsAtItsCap(t *testing.T) {
	c := startCapped(t)
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range 2 * cappedReads {
		calls.Go(func() {
			_, err := c.db.Get(c.ctx, coldKey(i))
			assert.NoError(t, err)
		})
		time.Sleep(100 * time.Microsecond)
	}
	time.Sleep(200 * time.Millisecond)
	calls.Go(func() { assert.NoError(t, c.db.Split(c.ctx, coldKey(250), coldKey(coldRows-250), []byte("l"))) })
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(time.Millisecond) {
		asked := time.Now()
		c.requireValue("v")
		require.Less(t, time.Since(asked), 20*time.Millisecond, "a cached row waited")
	}
}

func TestJobsGetOnlyTheReadsThatClientsLeave(t *testing.T) {
	const perSecond, seconds = cappedReads * 6 / 10, 8
	c := startCapped(t)
	var calls sync.WaitGroup
	var passes atomic.Int64
	jobs, end := context.WithCancel(c.ctx)
	// Each row of an import has to be looked up.
	existing := func(yield func(waybill.Row, error) bool) {
		for i := 0; i < coldRows && yield(waybill.Row{Key: coldKey(i)}, nil); {
			i += 50
		}
	}
	calls.Go(func() {
		for jobs.Err() == nil {
			if _, err := c.db.ImportRows(jobs, existing, waybill.ImportOptions{OnExisting: waybill.SkipExisting}); err == nil {
				passes.Add(1)
			}
		}
	})
	took := make([]time.Duration, perSecond*seconds)
	for i := range took {
		time.Sleep(time.Second / perSecond)
		calls.Go(func() {
			began := time.Now()
			_, err := c.db.Get(c.ctx, coldKey(i*37))
			assert.NoError(t, err)
			took[i] = time.Since(began)
		})
	}
	end()
	calls.Wait()
	took = took[perSecond:]
	slices.Sort(took)
	t.Logf("p50 %v, p90 %v, p99 %v, beside %d imports", took[len(took)/2], took[len(took)*9/10], took[len(took)*99/100], passes.Load())
	require.Less(t, took[len(took)*8/10], 10*time.Millisecond)
	require.NotZero(t, passes.Load(), "the job was shut out")
}
