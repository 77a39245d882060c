package rescue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// ageStore makes the stopped node 1 one that has heard of no later cluster version.
func (c *cluster) ageStore(version uint32) {
	c.alter(keys.Users, func(store *server.Stopped, _ command.Machine) {
		table := must(store.LoadMembers())
		table.Policy.ClusterVersion = version
		require.NoError(c.t, member.Save(store.Disk, store.Members, table))
	})
}

// X7: the survivor was stopped for its upgrade, and the commits that it missed may have no receipts.
func TestRecoveryOfAnOlderStoreRisksNoRepeat(t *testing.T) {
	for name, heard := range map[string]uint32{"protocol 4": protocol.V4, "protocol 5": protocol.V5} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			c.awaitHealth()
			c.Stop(0)
			must(c.db.Exec(c.ctx, payment(1)))
			require.NoError(t, c.planFor(2, 3).CheckOlderCommits())
			c.ageStore(heard)
			for range 2 {
				require.ErrorContains(t, c.planFor(2, 3).CheckOlderCommits(), "--allow-repeats")
				c.Launch(0) // That raises the store's version, and brings it no outcome.
			}
		})
	}
}

// X7: earlier releases took the cluster from protocol 4 to 6, which only the policy's row shows.
func TestRecoveryRisksNoRepeatForADayAfterTheUpgradeToProtocol5(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	for _, version := range []uint32{protocol.V4, protocol.V5, protocol.V6} {
		must(c.KV(0).Update(c.ctx, func(tx *kv.Tx) error {
			return systable.Put(tx, policy.Key(), &wire.Policy{Version: 1, ClusterVersion: version})
		}))
	}
	c.awaitHealth()
	c.Stop(0)
	survey := c.survey(0)
	require.Less(t, survey.OlderUntil, survey.Taken)
	for _, test := range []struct {
		floor   hlc.Timestamp
		later   time.Duration
		refused bool
	}{
		{survey.OlderUntil - 1, 0, true},
		{survey.OlderUntil - 1, 24 * time.Hour, true},
		{survey.OlderUntil - 1, 26 * time.Hour, false},
		{survey.OlderUntil, 0, false},
	} {
		aged := withOwnIDsAt(survey, test.floor)
		aged.Taken = hlc.Add(survey.Taken, test.later)
		require.Equal(t, test.refused, must(rescue.NewPlan([]*rescue.Survey{&aged}, []uint32{2, 3})).CheckOlderCommits() != nil, "%+v", test)
	}
}

// Bug 2103: an idle range's floor is as old as a lagging one's.
func TestIdleOwnIDsOfAnOlderStoreCostAWholeRecoveryNothing(t *testing.T) {
	c := start(t, 3)
	c.awaitHealth()
	c.Stop(0)
	c.ageStore(protocol.V4)
	const founded = hlc.Timestamp(1)
	survey := withOwnIDsAt(c.survey(0), founded)
	require.Greater(t, c.plan([]*rescue.Survey{&survey}, 2, 3).Whole, founded, "idle own IDs have set the whole time")
}

func withOwnIDsAt(survey *rescue.Survey, floor hlc.Timestamp) rescue.Survey {
	for _, r := range survey.Replicas {
		if r.Range().Span().Overlaps(keys.Txns) {
			r.Floor = floor
		}
	}
	return *survey
}
