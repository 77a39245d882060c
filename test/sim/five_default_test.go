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
	inFiveZones := func(s stage) {
		s.bare = true
		for i, m := range s.machines {
			m.zone = fmt.Sprint(i % 5)
		}
	}
	onPreparedStage(t, 6, inFiveZones, func(s stage) {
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

		// A zone is lost, and then another node crashes and returns. Then that is lost too.
		s.node(1).crash()
		s.node(6).crash()
		time.Sleep(15 * time.Second)
		s.node(2).crash()
		s.node(2).start(0)
		time.Sleep(10 * time.Second)
		requireOwnRangesServe()
		s.node(2).crash()
		requireOwnRangesServe()
		for _, node := range []int{1, 2, 6} {
			s.node(node).start(0)
		}
		s.requireServed("k")

		require.NoError(t, s.db.Decommission(s.within(patience), 5, func(string) {}))
		requireVoters(3)
		s.write(waybill.NewTxn().WithID("in four zones").Put([]byte("k"), nil))
	})
}
