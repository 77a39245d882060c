package rescue_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 2303, R21.
func TestNodeThatJoinsAfterACutMakesNoMajorityOfSurvivors(t *testing.T) {
	var p partition
	c := start(t, 3, p.option)
	c.Restart(c.Add())
	// The two that are cut off have a majority of the users' range, and the other two keep that of the cluster's own.
	lost, survivors := []int{2, 3}, []int{0, 1}
	router, k := c.KV(1).Router(), keys.User(key(1))
	require.Eventually(t, func() bool {
		d := must(router.Do(c.ctx, &wire.Request{Key: k, Describe: &wire.Describe{}})).Routes[0].Range
		if d.ReplicaOn(1) != nil {
			_, _ = router.Do(c.ctx, &wire.Request{Key: k, TransferLease: &wire.TransferLease{Store: 3}})
			_, _ = router.Do(c.ctx, &wire.Request{Key: k, ChangeReplicas: &wire.ChangeReplicas{Generation: d.Generation, Add: 4, Remove: 1}})
		}
		return d.ReplicaOn(1) == nil
	}, servertest.Patience, poll)
	c.awaitHealth()
	time.Sleep(3 * time.Second)
	p.set(c.Endpoints()[lost[0]], c.Endpoints()[lost[1]])
	added := c.Add()
	c.Launch(added)
	c.AwaitReady(added)
	time.Sleep(member.LeaseEndsWithin(5))
	require.NoError(t, c.putAt(lost[0], key(1), "the two are half of the members that they know"))

	var surveys []*rescue.Survey
	for _, i := range slices.Concat(survivors, []int{added}) {
		c.Stop(i)
		surveys = append(surveys, c.survey(i))
	}
	plan := c.plan(surveys, 3, 4)
	require.ErrorContains(t, plan.CheckLostNodesStop(), "--lost-are-off")
	plan.TakeLostForOff()
	require.NotZero(t, plan.NewCluster())
}
