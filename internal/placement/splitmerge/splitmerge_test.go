package splitmerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestEveryStepOfAMoveKeepsARangeInThreeZones(t *testing.T) {
	const stores, mostSteps = 9, 5
	f := &fleet{stores: stores, sent: map[wire.StoreID]int{}}
	spread := func(s []wire.StoreID) bool {
		return len(s) == 3 && len(map[string]bool{f.Zone(s[0]): true, f.Zone(s[1]): true, f.Zone(s[2]): true}) == 3
	}
	for i := range wire.StoreID(stores * stores * stores) {
		home := []wire.StoreID{1 + i%stores, 1 + i/stores%stores, 1 + i/stores/stores}
		if !spread(home) {
			continue
		}
		for _, learner := range append([]wire.StoreID{0}, home...) {
			voters, r := []wire.StoreID{1, 2, 3}, &wire.Route{Holder: 1, Range: &wire.Descriptor{}}
			for _, store := range voters {
				r.Range.Replicas = append(r.Range.Replicas, &wire.Replica{Store: store, Role: wire.Replica_VOTER})
			}
			if learner != 0 && r.Range.ReplicaOn(learner) == nil {
				r.Range.Replicas = append(r.Range.Replicas, &wire.Replica{Store: learner, Role: wire.Replica_LEARNER})
			}
			f.ranges.Set("", r)
			for step := 0; ; step++ {
				req, arrived := towards(f, r, home)
				if arrived {
					break
				}
				require.Less(t, step, mostSteps)
				_, err := f.Do(t.Context(), req)
				require.NoError(t, err)
				voters = nil
				for _, replica := range r.Range.Replicas {
					if replica.Role == wire.Replica_VOTER {
						voters = append(voters, replica.Store)
					}
				}
				require.True(t, spread(voters), "on %v, on the way to %v", voters, home)
			}
			require.ElementsMatch(t, home, voters)
		}
	}
}
