package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

var returnSeeds = flag.Uint64("return-seeds", 20, "how many more histories a returning store must catch up with")

// Store 2 is away while ranges split, merge and leave it. Soon after it is back, the others need it for a majority.
func TestReturnedStoreStandsInForALostHolder(t *testing.T) {
	const letters = "bcdefghijklmnopqrstuvwxy"
	// These leave store 2 with both halves of a merge, in the way of a range that it needs.
	seeds := []uint64{31, 286, 810, 1669, 1936, 2226, 2234, 2307, 2369, 2417}
	for seed := range *returnSeeds {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			Run(t, 4, func(c *Cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				anyKey := func() string { return string(letters[random.IntN(len(letters))]) }
				split := func(key string) {
					if string(c.Route(key).Range.Start) != string(Key(key)) {
						c.Split(key)
					}
				}
				c.Split("z")
				for range 2 + random.IntN(6) {
					split(anyKey())
				}
				time.Sleep(time.Second)
				c.Delay(time.Millisecond)
				if key := anyKey(); string(keys.Bare(c.Route(key).Range.End)) != "z" {
					c.Start(1, c.Merge(key))
					time.Sleep(time.Duration(random.IntN(30_000)) * time.Microsecond)
				}
				c.Crash(2)
				time.Sleep(2 * time.Second)
				for range 30 {
					key := anyKey()
					switch d := c.Route(key).Range; {
					case random.IntN(3) > 0:
						split(key)
					case d.ReplicaOn(2) != nil:
						c.ChangeReplicas(key, 4, 2)
					case string(keys.Bare(d.End)) != "z" && c.Route(string(keys.Bare(d.End))).Range.ReplicaOn(2) == nil:
						_, _ = c.Do(c.Merge(key))
					}
				}
				if random.IntN(2) == 0 {
					c.Outrun()
				}
				c.Restart(2)
				time.Sleep(3 * time.Second)
				c.Cut(1, true)
				lost, written := time.Now(), make(chan error)
				for _, letter := range letters {
					go func() {
						_, err := c.Do(Put(string(letter), "v"))
						written <- err
					}()
				}
				for range letters {
					if err := <-written; err != nil {
						c.T.Error(err)
					}
				}
				require.Less(c.T, time.Since(lost), 3*time.Second)
			})
		})
	}
}
