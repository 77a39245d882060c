package rescue_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

// recovered returns a stopped cluster whose first node has gone on alone. The others' disks are sound: they were shut down together
// while it was away.
func recovered(t *testing.T) *cluster {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	c.put(key(1), "before")
	var stopping sync.WaitGroup
	for _, i := range []int{1, 2} {
		stopping.Go(func() { _ = c.Node(i).Close() }) // Stop reports its error.
	}
	stopping.Wait()
	c.rescue(2, 3)
	c.put(key(1), "after")
	c.Stop(0)
	return c
}

// R22
func TestRecoveryStandsThoughTheLostNodesAbandonItsSurvivor(t *testing.T) {
	c := recovered(t)
	c.launch(1, 2)
	lost := must(waybill.Open(c.ctx, c.Endpoints()[1:]))
	defer lost.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) { require.NoError(t, lost.Abandon(c.ctx, 1)) }, servertest.Patience, poll)

	c.Admit()
	c.awaitHealth()
	require.Equal(t, "after", string(must(c.db.Get(c.ctx, key(1)))))
}

// R22
func TestNodesThatWereRecoveredWithoutEachOtherKeepTheirStores(t *testing.T) {
	c := recovered(t)
	c.apply(must(rescue.NewPlan([]*rescue.Survey{c.survey(1)}, []uint32{1, 3})), 1)
	c.SetAlone(1)
	c.Restart(1)
	c.Launch(0)
	for i := range 2 {
		require.ErrorContains(t, c.AwaitExit(i), "each been recovered without the other")
	}

	c.Restart(0)
	require.Equal(t, "after", string(must(c.db.Get(c.ctx, key(1)))))
}

func TestRetiredStoreIsRecoveredFromOnlyIfNoOtherIs(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	c.put(key(1), "kept")
	c.Stop(0)
	c.Stop(1)
	dir := must(datadir.Open(c.Disk(0), servertest.Dir))
	require.NoError(t, dir.Retire(must(dir.Identity())))
	require.NoError(t, dir.Close())

	_, err := rescue.NewPlan([]*rescue.Survey{c.survey(0), c.survey(1)}, []uint32{3})
	require.ErrorContains(t, err, "has given its store up")
	c.rescue(2, 3)
	require.Equal(t, "kept", string(must(c.db.Get(c.ctx, key(1)))))
}

// R6
func TestLostNodesThatReturnTogetherWaitForTheSurvivor(t *testing.T) {
	c := recovered(t)
	c.launch(1, 2)
	ctx, cancel := context.WithTimeout(c.ctx, 6*time.Second)
	defer cancel()
	row, err := c.KV(1).Get(ctx, keys.User(key(1)), 0)
	require.Error(t, err, "it read %q", row.GetValue())

	c.Admit()
	c.awaitHealth()
	require.Equal(t, "after", string(must(c.db.Get(c.ctx, key(1)))))
}

// R13
func TestStatusNamesTheStoresThatLostNodesSetAside(t *testing.T) {
	c := recovered(t)
	c.Admit(1, 2)
	c.awaitHealth()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Regexp(t, "Node 2 .* may hold writes that no node has.*/store/aside-1", status.Notes)
	}, servertest.Patience, poll)
}

// Bug 2105, M2.
func TestRangeWhoseNodesWereAllGivenUpServesNothingWhenTheyReturn(t *testing.T) {
	c := recoveredWithoutARange(t)
	c.Stop(0)

	c.launch(1, 2, 3)
	ctx, cancel := context.WithTimeout(c.ctx, servertest.Patience)
	defer cancel()
	row, err := c.KV(1).Get(ctx, keys.User(key(1)), 0)
	require.Error(t, err, "it read %q", row.GetValue())
}

// R22: node 4 joined while the survivor was down, and knows that as decommissioned.
func TestLostNodeThatNoSurvivorKnewIsNotBelieved(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	c.Restart(c.Add())
	require.NoError(t, c.db.Decommission(c.ctx, 1, nil))
	for i := range 4 {
		c.Stop(3 - i)
	}
	c.apply(c.plan([]*rescue.Survey{c.survey(0)}, 2, 3), 0)
	c.SetAlone(0)
	c.Restart(0)
	must(c.KV(0).Put(c.ctx, keys.User(key(1)), []byte("after")))

	c.Launch(3)
	c.awaitUnready(3, "waiting to rejoin")
	require.NoError(t, c.Node(0).Ready())
	require.Equal(t, "after", string(must(c.KV(0).Get(c.ctx, keys.User(key(1)), 0)).Value))
}

// recoveredWithoutARange returns a cluster whose first node has gone on alone. The three others had all replicas of a key.
func recoveredWithoutARange(t *testing.T) *cluster {
	c := start(t, 3, func(cfg *server.Config) { cfg.Limits.NoLevelling = true })
	c.Restart(c.Add())
	router, k := c.KV(1).Router(), keys.User(key(1))
	require.Eventually(t, func() bool {
		d := must(router.Do(c.ctx, &wire.Request{Key: k, Describe: &wire.Describe{}})).Routes[0].Range
		if d.ReplicaOn(1) != nil {
			_, _ = router.Do(c.ctx, &wire.Request{Key: k, TransferLease: &wire.TransferLease{Store: 2}})
			_, _ = router.Do(c.ctx, &wire.Request{Key: k, ChangeReplicas: &wire.ChangeReplicas{Generation: d.Generation, Add: 4, Remove: 1}})
		}
		return d.ReplicaOn(1) == nil
	}, servertest.Patience, poll)
	c.put(key(1), "given up")
	c.awaitHealth()
	for i := range 4 {
		c.Stop(i)
	}
	c.rescue(2, 3, 4)
	c.put(key(1), "after")
	return c
}

// R22
func TestClientThatKnowsOfARecoveryUsesNoLostNode(t *testing.T) {
	c := recoveredWithoutARange(t)
	db := must(waybill.Open(c.ctx, c.Endpoints()))
	defer db.Close()
	c.Stop(0)
	c.launch(1, 2, 3)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		lost := must(waybill.Open(c.ctx, c.Endpoints()[1:]))
		defer lost.Close()
		require.NoError(t, lost.Abandon(c.ctx, 1))
	}, servertest.Patience, poll)
	require.Equal(t, "given up", c.getAt(1, key(1)), "the lost nodes serve, since an operator has abandoned the survivor")

	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	value, err := db.Get(ctx, key(1))
	require.Error(t, err, "it read %q", value)
}
