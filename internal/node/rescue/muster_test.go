package rescue_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func (c *cluster) survey(i int) *rescue.Survey { return must(server.Survey(c.Disk(i), servertest.Dir)) }

func (c *cluster) launch(indexes ...int) {
	for _, i := range indexes {
		c.Launch(i)
	}
}

func (c *cluster) awaitUnready(i int, reason string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return strings.Contains(fmt.Sprint(c.Node(i).Ready()), reason) }, servertest.Patience, poll, reason)
}

// carryOut does to the first store what its node would once all survivors agree.
func carryOut(ctx context.Context, c *servertest.Cluster) error {
	store := must(server.OpenStopped(c.Disk(0), servertest.Dir))
	defer store.Close()
	return must(share.Load(store.Disk, store.Paths)).CarryOut(ctx, store.Store, 0)
}

// R21: by its earlier survey, node 2 lacks a range that only it has now.
func TestPlanFromAnOutdatedSurveyChangesNothing(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	require.NoError(t, c.db.Split(c.ctx, key(1)))
	c.put(key(1), "kept")
	c.Stop(0)
	c.Stop(1)
	c.dropReplica(0, key(1))
	outdated := c.survey(1)
	outdated.Replicas = slices.DeleteFunc(outdated.Replicas, func(r *rescue.Replica) bool { return r.Range().Span().Contains(keys.User(key(1))) })
	c.apply(must(rescue.NewPlan([]*rescue.Survey{c.survey(0), outdated}, []uint32{3})), 0)
	c.apply(c.planFor(3), 1)
	c.launch(0, 1)
	c.awaitUnready(0, "has another plan")
	c.awaitUnready(1, "has another plan")

	c.rescue(3)
	require.Equal(t, "kept", string(must(c.db.Get(c.ctx, key(1)))))
}

// R21
func TestSurvivorThatWasGivenNoPlanStops(t *testing.T) {
	c := start(t, 3)
	c.apply(c.planFor(3), 0)
	c.Launch(0)
	c.awaitUnready(0, "waits for node 2")
	c.Launch(1)
	require.ErrorContains(t, c.AwaitExit(1), "has not been given that plan")
}

// R21: 'apply' could not see the node, as when that was cut off.
func TestRecoveryDoesNotBeginBesideALostNodeThatRuns(t *testing.T) {
	c := start(t, 3)
	c.Stop(0)
	c.put(key(1), "acknowledged")
	c.apply(c.planFor(2, 3), 0)
	c.launch(1, 0)
	c.awaitUnready(0, "though it was named in --lost")
	c.Stop(1)
	c.Crash(0)
	c.Launch(0)
	c.awaitUnready(0, "though it was named in --lost")

	c.rescue(3)
	require.Equal(t, "acknowledged", string(must(c.db.Get(c.ctx, key(1)))))
}

// stepsLeft ends after it has been asked so many times.
type stepsLeft struct {
	context.Context //nolint:containedctx // It is a context.
	n               int
}

func (s *stepsLeft) Err() error {
	s.n--
	if s.n < 0 {
		return context.Canceled
	}
	return nil
}

func TestShareThatIsInterruptedAtEachStepIsFinished(t *testing.T) {
	c := start(t, 3)
	require.NoError(t, c.db.Split(c.ctx, key(1), key(2), key(3)))
	require.NoError(t, c.db.Merge(c.ctx, key(2)))
	c.stopThird()
	for i := range 4 {
		c.put(key(i), "kept")
	}
	want := c.sum()
	c.cutPower(0)
	plan := c.planFor(2, 3)
	c.apply(plan, 0)
	for steps := range 2 * len(plan.Changes) {
		require.ErrorIs(t, carryOut(&stepsLeft{c.ctx, steps}, c.Cluster), context.Canceled)
	}
	c.SetAlone(0)
	c.Restart(0)
	require.Equal(t, want, c.sum())
}

func TestFinishedRecoveryIsNotRepeated(t *testing.T) {
	c := start(t, 3)
	c.put(key(0), "before")
	c.whole = true
	c.rescue(2, 3)
	c.put(key(1), "after")
	c.Stop(0)
	survey := c.survey(0)
	_, err := rescue.NewPlan([]*rescue.Survey{survey}, []uint32{2, 3})
	require.ErrorContains(t, err, "was finished at")

	// Nor does the loss of a further node reach back to the first.
	survey.Members = append(survey.Members, 4)
	require.Zero(t, must(rescue.NewPlan([]*rescue.Survey{survey}, []uint32{2, 3, 4})).Whole)
}

// R21: node 4 joined while the survivor was down, so nobody could name it.
func TestRecoveryDoesNotBeginBesideANodeThatNoSurvivorKnew(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	c.Restart(c.Add())
	c.Stop(1)
	c.Stop(2)
	c.apply(c.plan([]*rescue.Survey{c.survey(0)}, 2, 3), 0)
	c.Launch(0)
	c.awaitUnready(0, c.Endpoints()[3]+" has been running with its disk")
}
