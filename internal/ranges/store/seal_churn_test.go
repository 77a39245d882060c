package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

var churnSeeds = flag.Int("churn-seeds", 8, "how many seeds TestCrashesAmidChurnBesideADeadStore plays")

// churn splits ranges, and moves their leases and replicas among stores 2 to 4.
type churn struct {
	*Cluster
	ids  atomic.Uint64
	mu   sync.Mutex
	keys []string
}

// split cuts the top off the range that starts at key.
func (c *churn) split(key string) {
	r, err := c.DoWithin(time.Second, &wire.Request{Key: Key(key), Describe: &wire.Describe{}})
	if err != nil {
		return
	}
	id := 1000 + c.ids.Add(1)
	at := fmt.Sprint(key, "/", 999_999-id)
	c.mu.Lock()
	c.keys = append(c.keys, at)
	c.mu.Unlock()
	_, _ = c.DoWithin(time.Second, &wire.Request{Key: Key(at), Split: &wire.Split{Range: id, Generation: r.Routes[0].Range.Generation}})
}

// moveReplica takes the range's follower to whichever of stores 2 to 4 has no replica.
func (c *churn) moveReplica(key string) {
	route, change := c.Route(key), map[bool]wire.StoreID{}
	for store := wire.StoreID(2); store <= 4; store++ {
		if store != route.Holder {
			change[route.Range.ReplicaOn(store) == nil] = store
		}
	}
	c.ChangeReplicas(key, change[true], change[false])
}

func (c *churn) run(key string, random *rand.Rand, splits, moves bool, until time.Time) {
	for time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond); time.Now().Before(until); time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond) {
		_, _ = c.DoWithin(time.Second, Put(key, "v"))
		if splits {
			c.split(key)
		}
		if moves {
			_, _ = c.DoWithin(time.Second, &wire.Request{Key: Key(key), TransferLease: &wire.TransferLease{Store: wire.StoreID(2 + random.IntN(3))}})
		}
	}
}

// R14: stores 2 to 4 crash, while ranges split and leases move, and soon after a replica has moved.
func TestCrashesAmidChurnBesideADeadStore(t *testing.T) {
	for seed := range uint64(*churnSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			Run(t, 6, func(cluster *Cluster) {
				c, random := &churn{Cluster: cluster}, rand.New(rand.NewPCG(seed, 0))
				first := []string{"a", "b", "c", "d", "e", "f"}
				for _, key := range first {
					c.Split(key)
				}
				c.Crash(1)
				time.Sleep(sealTime)
				for round := range 6 {
					c.keys = append([]string(nil), first...)
					delay, syncTime := time.Duration(random.IntN(10))*time.Millisecond, time.Duration(random.IntN(20))*time.Millisecond
					c.Delay(delay)
					c.OnSync(func() { time.Sleep(syncTime) })
					c.moveReplica(first[random.IntN(len(first))])
					splits, moves, until := random.IntN(3) > 0, random.IntN(3) > 0, time.Now().Add(500*time.Millisecond)
					var churning sync.WaitGroup
					for i, key := range first {
						churning.Go(func() { c.run(key, rand.New(rand.NewPCG(seed, uint64(100*round+i+1))), splits, moves, until) })
					}
					time.Sleep(time.Until(until))
					crashed := wire.StoreID(2 + random.IntN(3))
					c.Crash(crashed)
					down := time.Duration(random.IntN(1000)) * time.Millisecond
					time.Sleep(down)
					c.Restart(crashed)
					started := time.Now()
					churning.Wait()
					for _, key := range c.keys {
						_, err := c.DoWithin(time.Until(started.Add(5*time.Second)), Get(key, 0))
						require.NoError(c.T, err, "round %d: store %d was down for %v; splits %t, lease moves %t", round, crashed, down, splits, moves)
					}
					time.Sleep(5 * time.Second)
				}
			})
		})
	}
}
