package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/keys"
)

func TestTablesAndOwnIDsHaveFiveVotersAmongFiveZones(t *testing.T) {
	requireFiveUnasked(t, func(node int) string { return fmt.Sprint(node % 5) }, []int{1, 6}, []int{5})
}

func TestTablesAndOwnIDsHaveFiveVotersAmongFiveNodesWithoutZones(t *testing.T) {
	requireFiveUnasked(t, func(int) string { return "" }, []int{1}, []int{4, 5})
}

// requireFiveUnasked has six nodes. The lost ones are a zone, if there are any, and five voters do not fit without those that are leaving.
func requireFiveUnasked(t *testing.T, zoneOf func(node int) string, lost, leaving []int) {
	inZones := func(s stage) {
		s.bare = true
		for i, m := range s.machines {
			m.zone = zoneOf(i)
		}
	}
	onPreparedStage(t, 6, inZones, func(s stage) {
		requireVoters := func(want int) {
			require.NoError(t, await(func() error {
				for _, d := range append(s.rangesOfOwnIDs(), s.systemRange(keys.Systems.Start)) {
					if len(d.Replicas) != want {
						return fmt.Errorf("range %d is on %v", d.Id, d.Replicas)
					}
				}
				return nil
			}))
		}
		requireVoters(5)
		s.requireReplicas("k", 3)
		requireOwnRangesServe := func() {
			s.set("history", "26h")
			require.NoError(t, errorOf(s.db.TxnStatus(s.within(10*time.Second), string(number()))))
		}

		// Beside the lost nodes, another crashes and returns. Then that is lost too.
		for _, node := range lost {
			s.node(node).crash()
		}
		time.Sleep(15 * time.Second)
		s.node(2).crash()
		s.node(2).start(0)
		time.Sleep(10 * time.Second)
		requireOwnRangesServe()
		s.node(2).crash()
		requireOwnRangesServe()
		for _, node := range append(lost, 2) {
			s.node(node).start(0)
		}
		s.requireServed("k")

		for _, node := range leaving {
			require.NoError(t, s.db.Decommission(s.within(patience), node, func(string) {}))
		}
		requireVoters(3)
		s.write(waybill.NewTxn().WithID("with three").Put([]byte("k"), nil))
	})
}
