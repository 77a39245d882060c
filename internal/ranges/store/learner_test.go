package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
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

// keepMovingLease asks for the lease to change between stores 1 and 3 ten times a second, until stop is called.
func keepMovingLease(c *Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var moving sync.WaitGroup
	moving.Go(func() {
		for to := wire.StoreID(3); pace.Sleep(ctx, 100*time.Millisecond); to = 4 - to {
			_, _ = c.Do(&wire.Request{Key: Key("m"), TransferLease: &wire.TransferLease{Store: to}}) // It may be refused.
		}
	})
	return func() { cancel(); moving.Wait() }
}

func TestRangeIsRepairedThoughItsLeaseIsMovedAllTheTime(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Crash(2)
		c.Lag(4, 400*time.Millisecond)
		time.Sleep(3 * time.Second)
		defer keepMovingLease(c)()
		began := time.Now()
		c.ChangeReplicas("m", 4, 2)
		require.Less(t, time.Since(began), 10*time.Second)
	})
}

func TestAbandonedLearnerOfARangeThatLacksAReplicaGoesThoughItsLeaseIsMovedAllTheTime(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Crash(2)
		c.Cut(4, true)
		_, err := c.Do(&wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: c.Route("m").Range.Generation}})
		require.ErrorContains(t, err, "not in touch")
		defer keepMovingLease(c)()
		time.Sleep(5 * time.Second)
		require.Len(t, c.Route("m").Range.Replicas, 3)
	})
}

func TestRepairHoldsUpAnOperatorsLeaseMoveButNotADrain(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Crash(2)
		c.Lag(4, 3*time.Second)
		time.Sleep(3 * time.Second)
		c.Start(1, &wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: c.Route("m").Range.Generation}})
		time.Sleep(100 * time.Millisecond)
		_, err := c.Do(&wire.Request{Key: Key("m"), TransferLease: &wire.TransferLease{Store: 3}})
		require.ErrorContains(t, err, "is being repaired")
		c.Must(&wire.Request{Key: Key("m"), TransferLease: &wire.TransferLease{Store: 3, Automatic: true}})
		require.Equal(t, wire.Replica_LEARNER, c.Route("m").Range.ReplicaOn(4).Role)
	})
}

// Otherwise the balancer's own moves would call for more of them.
func TestMovesCountAsNoWrites(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		writes := func() (n uint64) {
			time.Sleep(2 * time.Second)
			for _, r := range c.Store(3).Ranges() {
				n += r.Applied
			}
			return n
		}
		before := writes()
		c.ChangeReplicas("m", 4, 2)
		c.Transfer("m", 4)
		require.Equal(t, before, writes())
		c.Must(Put("m", "1"))
		require.Equal(t, before+1, writes())
	})
}

// The request goes on with the half that has its key. The other cannot merge or be repaired while it has the learner.
func TestLearnerThatASplitLeavesBehindGoesSoon(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Lag(4, 100*time.Millisecond)
		change := c.Start(1, &wire.Request{Key: Key("x"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: c.Route("x").Range.Generation}})
		time.Sleep(50 * time.Millisecond)
		c.Split("m")
		require.Len(t, c.Route("a").Range.Replicas, 4)
		time.Sleep(2 * time.Second)
		require.Len(t, c.Route("a").Range.Replicas, 3)
		<-change
	})
}
