package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R6: store 2 has lost a write that store 3 never had, and store 1 is off.
func TestOldDiskBesideAnAbsenteeMakesNoMajority(t *testing.T) {
	for name, test := range map[string]struct{ leave, comeBack func(*Cluster) }{
		"down":    {func(c *Cluster) { c.Crash(3) }, func(c *Cluster) { c.Restart(3) }},
		"cut off": {func(c *Cluster) { c.Cut(3, true) }, func(c *Cluster) { c.Cut(3, false) }},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Must(Put("k", "old"))
				test.leave(c)
				time.Sleep(2 * time.Second)
				putBack := c.CopyDisk(2)
				c.Must(Put("k", "acknowledged"))
				c.Crash(1)
				putBack()
				c.Restart(2)
				test.comeBack(c)
				r, err := c.Do(Get("k", 0))
				require.Error(c.T, err, "it read %v", r)
				awaited, needed := c.Store(2).Absent()
				require.Equal(c.T, []wire.StoreID{1}, awaited)
				require.Empty(c.T, needed)
			})
		})
	}
}

// R6: store 3 was down when store 2 stopped, and now leads with nobody else to acknowledge or back it.
func TestUnvouchedReplicaAcknowledgesNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(2)
		c.Crash(3)
		c.Restart(3)
		c.Must(Put("k", "v"))
		c.Transfer("k", 3)
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 2 {
				c.T.Errorf("store 2 sent %v", m)
			}
			return true
		})
		c.Crash(1)
		c.Start(3, Put("k", "unacknowledged"))
		// The lease has lapsed, but its holder has not yet stepped down.
		time.Sleep(1800 * time.Millisecond)
		c.Restart(2)
		_, err := c.Do(Put("k", "w"))
		require.Error(c.T, err)
	})
}

// R6.
func TestRestartsThatNeedNoOperator(t *testing.T) {
	restart := func(c *Cluster, ids ...wire.StoreID) {
		for _, id := range ids {
			c.Crash(id)
			time.Sleep(5 * time.Second)
			c.Restart(id)
			c.Must(Put("k", "v"))
			time.Sleep(time.Second)
		}
	}
	for name, script := range map[string]func(*Cluster){
		"rolling": func(c *Cluster) { restart(c, 1, 2, 3, 1, 2, 3) },
		"beside a dead store": func(c *Cluster) {
			c.Crash(1)
			restart(c, 2, 3, 2, 3)
		},
		"a power cut, and then beside a dead store": func(c *Cluster) {
			c.Crash(1)
			c.Crash(2)
			c.Crash(3)
			c.Restart(1)
			c.Restart(2)
			restart(c, 3)
			c.Crash(1)
			restart(c, 2, 3)
		},
		"a store whose range has since left a dead one": func(c *Cluster) {
			c.Crash(2)
			c.ChangeReplicas("k", 4, 3)
			restart(c, 1)
			c.Crash(3)
			c.Restart(2)
			time.Sleep(3 * time.Second)
			c.Crash(4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(c *Cluster) {
				c.Must(Put("first", "v"))
				script(c)
				c.Must(Put("last", "v"))
				require.Equal(c.T, "v", Value(c.Must(Get("first", 0))))
			})
		})
	}
}

// While the third replica is joining, the second is needed for a majority.
func TestIdleRangeRemembersThatItsLastReplicaHasJoined(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(10 * time.Millisecond)
		for _, id := range []wire.StoreID{1, 2, 3} {
			c.Crash(id)
		}
		for _, id := range []wire.StoreID{1, 3} {
			c.Restart(id)
		}
		time.Sleep(time.Second)
		for _, id := range []wire.StoreID{1, 3} {
			for _, info := range c.Store(id).Ranges() {
				require.True(c.T, info.Route.Range.Settled(), "store %d has %v", id, info.Route.Range)
			}
		}
	})
}
