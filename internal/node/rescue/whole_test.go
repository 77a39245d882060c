package rescue_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// planFor stops the cluster, and plans without the given nodes, which must be the last ones.
func (c *cluster) planFor(lost ...uint32) *rescue.Plan {
	var surveys []*rescue.Survey
	for i := range c.Endpoints() {
		c.Crash(i)
	}
	for i := range len(c.Endpoints()) - len(lost) {
		surveys = append(surveys, must(server.Survey(c.Disk(i), servertest.Dir)))
	}
	return must(rescue.NewPlan(surveys, lost))
}

// applyWhole has the first store revert to a time of the test's choosing, as if a survivor had lagged since then.
func (c *cluster) applyWhole(plan rescue.Plan, to waybill.Timestamp) {
	require.NoError(c.t, plan.ChooseWhole())
	plan.Whole = uint64(to)
	c.apply(&plan, 0)
}

// apply carries a plan out on stopped nodes, and then cuts their power.
func (c *cluster) apply(plan *rescue.Plan, indexes ...int) {
	for _, i := range indexes {
		require.NoError(c.t, server.Apply(c.ctx, plan, c.Disk(i), servertest.Dir))
		c.Crash(i)
	}
}

// R20
func TestRevertOutlivesACrashAndNothingIsServedBeforeItsEnd(t *testing.T) {
	const rows = 20_000
	later := func(i int) []byte { return fmt.Appendf(nil, "a/%05d", i) }
	c := start(t, 3)
	require.NoError(t, c.db.Split(c.ctx, key(2)))
	c.put(key(1), "changed later")
	whole := must(c.db.Exec(c.ctx, waybill.NewTxn().WithID("kept").Put(key(2), []byte("deleted later")))).Timestamp
	want := c.sum()
	undone := waybill.NewTxn().WithID("undone").Put(key(1), nil).Delete(key(2))
	for i := range rows {
		undone = undone.Put(later(i), nil)
	}
	first := must(c.db.Exec(c.ctx, undone))
	must(c.db.CommitImport(c.ctx, c.holdImport("later")))
	c.applyWhole(*c.planFor(2, 3), whole)

	seen := make(chan waybill.Fingerprint, 1)
	go func() {
		for c.ctx.Err() == nil {
			if sum, err := c.db.Fingerprint(c.ctx, waybill.Span{}); err == nil {
				seen <- sum
				return
			}
		}
		close(seen)
	}()
	c.SetAlone(0)
	c.Launch(0)
	require.Eventually(t, func() bool { return c.KV(0) != nil }, servertest.Patience, time.Millisecond)
	for {
		if _, err := c.KV(0).Get(c.ctx, keys.User(later(0)), 0); api.HasCode(err, api.Code_NOT_FOUND) {
			break
		}
		require.NoError(t, c.ctx.Err())
	}
	c.Crash(0)
	again := c.planFor(2, 3)
	require.LessOrEqual(t, again.Whole, uint64(whole), "a second recovery goes back to before what the first has reverted")
	c.Restart(0)
	require.Equal(t, want, <-seen)

	require.Equal(t, whole, must(c.db.TxnStatus(c.ctx, "kept")).Timestamp)
	require.Greater(t, must(c.db.Exec(c.ctx, undone)).Timestamp, first.Timestamp, "the repeat of what was undone applies")
	want = c.sum()
	c.Crash(0)
	c.Restart(0)
	require.Equal(t, want, c.sum(), "a later start reverts nothing")
}

// R20: with one of two survivors running, the cluster's own tables are out of reach.
func TestNodeThatOwesARevertRefusesClientsAndNewNodes(t *testing.T) {
	c := start(t, 3)
	whole := must(c.db.Put(c.ctx, key(1), nil))
	c.applyWhole(*c.planFor(3), whole)
	require.NoError(t, carryOut(c.ctx, c.Cluster))
	c.Launch(0)
	conn := must(rpc.Dial(c.Endpoints()[0], rpc.Options{}))
	defer conn.Close()
	refused := func(_ any, err error) bool {
		return strings.Contains(fmt.Sprint(err), "until its recovery is finished")
	}
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		return refused(api.NewKVClient(conn).Get(ctx, &api.GetRequest{Key: key(1)})) &&
			refused(wire.NewEnrolmentClient(conn).Join(ctx, &wire.JoinRequest{}))
	}, servertest.Patience, poll)
}

// R20
func TestLateNodeWithAnotherChoiceRevertsNothingThatWasServed(t *testing.T) {
	c := start(t, 3)
	whole := must(c.db.Put(c.ctx, key(1), nil))
	c.awaitHealth()
	c.apply(c.planFor(), 0, 1, 2)
	c.launch(0, 1, 2)
	c.AwaitReady(0)
	c.put(key(2), "acknowledged after the recovery")
	c.awaitHealth()
	want := c.sum()

	// Before protocol 6, 'apply' left orders that no node compared with another's.
	c.Stop(2)
	store := must(server.OpenStopped(c.Disk(2), servertest.Dir))
	order := must(rewind.Beside(c.Disk(0), store.Loss).Load())
	require.NoError(t, rewind.Beside(c.Disk(2), store.Loss).Save(rewind.Order{To: uint64(whole), Stopped: order.Stopped}))
	require.NoError(t, store.Close())
	c.Restart(2)
	require.Equal(t, want, c.sum())
}
