package rescue

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// A revert is refused for keys that cannot be read as of its time.
func TestPlanAdvisesOnlyARevertThatCanWork(t *testing.T) {
	lagging := func() *Replica { return on(1, 4, 1, "", "m", 1, 3, 4).with(func(r *Replica) { r.Floor = 50 }) }
	sound := func(change func(*Replica)) []*Replica {
		return []*Replica{on(1, 9, 1, "m", "", 1, 2, 3).with(change), on(2, 9, 1, "m", "", 1, 2, 3).with(change)}
	}
	for want, replicas := range map[string][]*Replica{
		`as of 50: 'waybill revert --unproven --to 50' can go back to then$`: append(sound(func(r *Replica) { r.Oldest = 50 }), lagging()),
		`as of 50: the cluster's history no longer reaches`:                  append(sound(func(r *Replica) { r.Oldest = 51 }), lagging()),
		`to then\nthat leaves out what was lost before 40`:                   append(sound(func(r *Replica) { r.Recovered = 40 }), lagging()),
		`restore them as of a time T up to 50, and run .* each side`:         {lagging()},
		`^transactions after the time T .* each side`:                        sound(func(*Replica) {}),
	} {
		plan, err := NewPlan(surveysOf(replicas...), []uint32{3, 4, 5})
		require.NoError(t, err)
		require.Regexp(t, want, strings.Join(plan.Advice(func(at hlc.Timestamp) string { return fmt.Sprint(at) }), "\n"))
		possible := strings.Contains(want, "revert --unproven --to") || strings.Contains(want, "leaves out")
		require.Equal(t, possible, plan.ChooseWhole() == nil, want)
	}
}

// Backups do not hold the cluster's own tables, so no range of those may start empty.
func TestPlanAdvisesNoRestoreOfASystemRange(t *testing.T) {
	parts := []span.Span{keys.Vacant, keys.Systems, keys.Txns, keys.Users}
	for _, hit := range parts[:3] {
		for _, survives := range []bool{true, false} {
			surveys := surveysOf()
			for _, s := range surveys {
				s.Replicas = nil
				for i, part := range parts {
					if !part.Equal(hit) || survives && s.Store == 1 {
						r := on(s.Store, uint64(i+1), 1, "", "", 1, 2, 3)
						r.Range().Start, r.Range().End = part.Start, part.End
						s.Replicas = append(s.Replicas, r)
					}
				}
			}
			plan, err := NewPlan(surveys, []uint32{3, 4, 5})
			if !survives {
				require.ErrorContains(t, err, "restore a backup into a new cluster")
				continue
			}
			require.NoError(t, err)
			require.Len(t, plan.Changes, 1)
			advice := plan.Advice(hlc.Format)
			if hit.Equal(keys.Txns) {
				require.Contains(t, advice[0], "can fail with too_old")
				advice = advice[1:]
			}
			require.Empty(t, advice)
		}
	}
}

func TestPlanAdvisesNoRevertOfAStandby(t *testing.T) {
	plan, err := NewPlan(surveysOf(on(1, 4, 1, "", "", 1, 3, 4).with(func(r *Replica) {
		r.Floor, r.Standby = 50, share.Standby{Job: 1, Created: 1, Complete: 50}
	})), []uint32{3, 4, 5})
	require.NoError(t, err)
	require.ErrorContains(t, plan.ChooseWhole(), "the cluster is a standby")
	require.NotContains(t, strings.Join(plan.Advice(hlc.Format), "\n"), "waybill revert", "a standby refuses that")
}
