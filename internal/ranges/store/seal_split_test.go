package store_test

import (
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
		parent, known := c.Route("k").Range.Id, uint64(0)
		for _, id := range c.Log(2).Groups() {
			if id.Range == parent {
				known = c.Log(2).Group(id).LastIndex()
			}
		}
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
