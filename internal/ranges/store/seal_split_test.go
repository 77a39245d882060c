package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R14: store 2 crashes at each moment of the split in turn.
func TestBothHalvesServeAfterACrashInASplitBesideAStoppedStore(t *testing.T) {
	for moment, reached := 1, true; reached; moment++ {
		reached = false
		forEitherHolder(t, "", 3, func(c *Cluster) {
			c.Stop(1)
			s := newStage(c, nil)
			defer s.moving.Wait()
			split := &wire.Request{Key: Key("m"), Split: &wire.Split{Range: 1000, Generation: c.Route("m").Range.Generation}}
			reached = s.interrupt(move{make: func(*stage) { _, _ = c.DoWithin(time.Second, split) }}, moment) || reached
			c.Crash(2)
			c.Restart(2)
			c.Must(Put("k", "v"))
			c.Must(Put("m", "v"))
		})
	}
}

// R14: store 3 applies the split only once it relies on a seal. By then the others have used the new range without it.
func TestRangeThatSplitOffBeforeASealDoesNotInheritIt(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 2)
		parent := c.Route("k").Range.Id
		known := lastIndex(c, 2, parent)
		hide := func(commit uint64) {
			c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
				if to == 3 && m.Range == parent {
					m.Commit = min(m.Commit, commit)
				}
				return to != 3 || m.Range <= parent
			})
		}
		hide(known)
		c.Split("k")
		c.Must(Put("k", "acknowledged"))
		c.Stop(1)
		hide(known + 1000)
		c.Must(Put("a", "v"))
		time.Sleep(time.Second)
		c.Crash(2)
		c.SetFilter(nil)
		c.Restart(2)
		c.Must(Put("a", "v"))
		_, err := c.Do(Get("k", 0))
		require.Error(c.T, err, "store 3 has endorsed a disk whose writes it lacks")
	})
}

// R14: each holder offers a seal of its own. Store 3 takes up store 2's, and only then learns that a split has committed.
func TestRangeInheritsTheSealThatItsParentHadAtTheSplit(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Transfer("k", 3)
		shutOut(c, 1)
		parent := c.Route("k").Range.Id
		var sealing atomic.Bool
		var known atomic.Uint64
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if limit := known.Load(); to == 3 && m.Range == parent && limit != 0 {
				m.Commit = min(m.Commit, limit)
			}
			return m.Range <= parent && (m.Kind != wire.RangeMessage_SEAL || sealing.Load())
		})
		c.Transfer("k", 2)
		known.Store(lastIndex(c, 2, parent))
		c.Start(2, &wire.Request{Key: Key("k"), Split: &wire.Split{Range: 1000, Generation: c.Route("k").Range.Generation}})
		time.Sleep(100 * time.Millisecond)
		sealing.Store(true)
		time.Sleep(time.Second)
		c.Crash(2)
		c.SetFilter(nil)
		c.Restart(2)
		c.Must(Put("k", "v"))
	})
}

func lastIndex(c *Cluster, store wire.StoreID, rangeID uint64) uint64 {
	for _, id := range c.Log(store).Groups() {
		if id.Range == rangeID {
			return c.Log(store).Group(id).LastIndex()
		}
	}
	return 0
}
