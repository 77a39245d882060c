package rescue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rewind"
)

// X7
func TestRefusalsOfAnEarlierRecoveryAreWrittenAgainIfTheyMayBeLost(t *testing.T) {
	const floor = 50
	again, own := rewind.Order{Doubt: 10, Lost: 20}, rewind.Order{Lost: floor}
	for done, want := range map[hlc.Timestamp]rewind.Order{0: again, floor + 1: again, floor: own} {
		plan := Plan{
			Changes: []Change{{Span: keys.Txns, From: &Replica{Floor: floor}}},
			surveys: map[wire.StoreID]*Survey{1: {Order: &rewind.Order{Doubt: 10, Lost: 20, Done: done}}},
		}
		require.Equal(t, want, plan.order(), "the earlier one was done at %d", done)
	}
}
