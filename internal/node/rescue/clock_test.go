package rescue_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// skewed gives each node that starts the offset of that moment, for as long as it runs.
func skewed(offset *atomic.Int64) func(*server.Config) {
	return func(cfg *server.Config) {
		by := time.Duration(offset.Load())
		cfg.Wall = func() time.Time { return time.Now().Add(by) }
	}
}

// awaitCarriedOut cuts nodes' power once their shares are gone.
func (c *cluster) awaitCarriedOut(indexes ...int) {
	for _, i := range indexes {
		require.Eventually(c.t, func() bool {
			store := must(server.OpenStopped(c.CopyDisk(i), servertest.Dir))
			defer store.Close()
			return must(share.Load(store.Disk, store.Paths)) == nil
		}, servertest.Patience, poll)
	}
	for _, i := range indexes {
		c.Crash(i)
	}
}

// R21, F2
func TestSurvivorThatStartsWithItsClockBehindHidesNoLoss(t *testing.T) {
	var offset atomic.Int64
	c := start(t, 3, skewed(&offset))
	c.put(key(1), "kept")
	c.Stop(0)
	lost := must(c.db.Put(c.ctx, key(1), []byte("lost")))
	c.planFor(2, 3)
	c.apply(c.plan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir))}, 2, 3), 0)
	c.SetAlone(0)
	offset.Store(int64(-time.Minute))
	c.Launch(0)
	c.awaitCarriedOut(0)

	offset.Store(0)
	c.Launch(0)
	c.AwaitReady(0)
	var err error
	for _, err = range c.db.Changes(c.ctx, waybill.Span{}, lost, 0) {
		t.Log(err)
	}
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}

// R21, T3
func TestSurvivorThatStartsWithItsClockAheadDatesNoLossInTheFuture(t *testing.T) {
	var offset atomic.Int64
	c := start(t, 3, skewed(&offset))
	c.awaitHealth()
	c.Launch(c.Add())
	c.AwaitReady(3)
	c.awaitHealth()
	for i := range 4 {
		c.Crash(i)
	}
	survivors := []int{0, 3}
	c.apply(c.plan([]*rescue.Survey{must(server.Survey(c.Disk(0), servertest.Dir)), must(server.Survey(c.Disk(3), servertest.Dir))}, 2, 3), survivors...)
	c.Launch(3)
	offset.Store(int64(time.Hour))
	c.Launch(0)
	c.awaitCarriedOut(survivors...)

	var latest hlc.Timestamp
	for _, i := range survivors {
		for _, r := range must(server.Survey(c.Disk(i), servertest.Dir)).Replicas {
			latest = max(latest, r.Recovered)
		}
	}
	require.WithinDuration(t, time.Now(), waybill.Timestamp(latest).Time(), 30*time.Minute)
}

// R21
func TestPlanIsRefusedIfTheSurvivorsClocksDisagree(t *testing.T) {
	c := start(t, 3)
	c.planFor(2, 3)
	survey := must(server.Survey(c.Disk(0), servertest.Dir))
	survey.Taken = hlc.Add(survey.Taken, time.Hour)
	require.ErrorContains(t, server.Apply(c.ctx, c.plan([]*rescue.Survey{survey}, 2, 3), c.Disk(0), servertest.Dir), "set the survivors' clocks right")
}
