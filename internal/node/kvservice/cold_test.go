package kvservice_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/client/route"
)

// fakeDisk takes the same time for a key's first read, however many are under way. A nil one takes none.
type fakeDisk struct {
	takes   time.Duration
	ends    sync.Map
	waiting atomic.Int32
	// waited counts all waits so far.
	waited atomic.Int32
}

// start returns how long the read has yet to take.
func (d *fakeDisk) start(key []byte) time.Duration {
	if d == nil {
		return 0
	}
	end, _ := d.ends.LoadOrStore(string(key), time.Now().Add(d.takes))
	return time.Until(end.(time.Time))
}

func (d *fakeDisk) await(key []byte) {
	if left := d.start(key); left > 0 {
		d.waiting.Add(1)
		d.waited.Add(1)
		defer d.waiting.Add(-1)
		time.Sleep(left)
	}
}

func (d *fakeDisk) waits() int {
	if d == nil {
		return 0
	}
	return int(d.waiting.Load())
}

// Waking a worker costs as much as the read. Each batch has seven reads, and the disk about 110 under way.
func TestMissesOfABatchShareAWorkerAndOverlap(t *testing.T) {
	simulate(t, func(c *cluster) {
		const takes, perMillisecond, warmUp, lasting = 8 * time.Millisecond, 14, 300 * time.Millisecond, 600 * time.Millisecond
		routers := []*route.Router{c.open(1), c.open(1)}
		disk := &fakeDisk{takes: takes}
		c.nodes[1].store.disk.Store(disk)
		var mu sync.Mutex
		var took []time.Duration
		var calls sync.WaitGroup
		for began, n := time.Now(), 0; time.Since(began) < lasting; time.Sleep(time.Millisecond) {
			counts := time.Since(began) >= warmUp
			for range perMillisecond {
				n++
				r, name := routers[n%len(routers)], fmt.Sprint(n)
				calls.Go(func() {
					asked := time.Now()
					_, err := r.Do(c.t.Context(), get(name))
					assert.NoError(c.t, err)
					mu.Lock()
					defer mu.Unlock()
					if counts {
						took = append(took, time.Since(asked))
					}
				})
			}
		}
		calls.Wait()
		slices.Sort(took)
		c.t.Log(took[len(took)/2], slices.Max(took), disk.waited.Load())
		require.Less(c.t, took[len(took)*9/10], 2*takes)
		require.Less(c.t, int(disk.waited.Load()), perMillisecond*int(lasting.Milliseconds())/2)
	})
}

// The disk stalls, and more locking reads miss than the node has workers.
func TestLockingReadsThatMissDelayNoCachedRow(t *testing.T) {
	simulate(t, func(c *cluster) {
		const stall = 300 * time.Millisecond
		r, disk := c.open(1), &fakeDisk{takes: stall}
		disk.ends.Store(string(key("cached")), time.Now())
		c.nodes[1].store.disk.Store(disk)
		var calls sync.WaitGroup
		defer calls.Wait()
		for n := range uint64(150) {
			locking := get(fmt.Sprint(n))
			locking.Get.LockOwner, locking.Begun = n+1, true
			calls.Go(func() {
				_, err := r.Do(c.t.Context(), locking)
				assert.NoError(c.t, err)
			})
			time.Sleep(time.Millisecond)
			require.Less(c.t, c.mustGet(r, "cached"), stall/10)
		}
	})
}
