package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// A range with a learner is neither repaired nor balanced.
func TestAbandonedLearnerGoesThoughTheLeaseKeepsMoving(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Cut(4, true)
		_, err := c.Do(&wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: c.Route("m").Range.Generation}})
		require.ErrorContains(t, err, "not in touch")
		require.Len(t, c.Route("m").Range.Replicas, 4)
		for _, to := range []wire.StoreID{2, 3, 1} {
			c.Transfer("m", to)
			time.Sleep(time.Second)
		}
		require.Len(t, c.Route("m").Range.Replicas, 3)
	})
}

func TestReplicaChangeGoesOnUnderTheNextHolder(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Lag(4, 400*time.Millisecond)
		before, ended := c.Route("m").Range, make(chan error)
		go func() {
			_, err := c.Do(&wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: before.Generation}})
			ended <- err
		}()
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, wire.Replica_LEARNER, c.Route("m").Range.ReplicaOn(4).Role)
		c.Transfer("m", 3)
		require.NoError(t, <-ended)
		require.Equal(t, before.NextSerial, c.Route("m").Range.ReplicaOn(4).Serial, "the first learner was kept")
	})
}
