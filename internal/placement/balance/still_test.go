package balance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStillStoreGivesLeasesOnlyToDrain(t *testing.T) {
	for name, c := range map[string]struct {
		own   Store
		moves bool
	}{"lopsided": {}, "slow": {own: Store{Slow: true}}, "draining": {Store{Draining: true}, true}} {
		c.own.ID, c.own.Live, c.own.Replicas, c.own.Leases = 1, true, 300, 300
		cluster := NewCluster([]Store{c.own, {ID: 2, Live: true, Replicas: 300}, {ID: 3, Live: true, Replicas: 300}}, Limits{})
		for _, still := range []bool{false, true} {
			p, _, ranges := lopsided()
			p.Still = still
			require.Equal(t, c.moves || !still, len(p.Plan(0, cluster, ranges, false)) > 0, name)
		}
	}
}
