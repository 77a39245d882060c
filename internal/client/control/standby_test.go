package control

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// earlierStandby is a node of protocol 6, which refuses the field that it does not know.
type earlierStandby struct{ api.StandbyClient }

func (earlierStandby) PromoteStandby(_ context.Context, req *api.PromoteStandbyRequest, _ ...grpc.CallOption) (*api.StandbyStatus, error) {
	if req.Mode != api.PromoteStandbyRequest_UNSTATED {
		return nil, protocol.Need{Version: protocol.V7, Field: "an unknown field"}.Check("node", protocol.V6)
	}
	return &api.StandbyStatus{State: api.StandbyStatus_PROMOTED}, nil
}

func TestEarlierStandbyIsPromotedOnlyByAnOrderThatWantsNoFence(t *testing.T) {
	for mode, taken := range map[api.PromoteStandbyRequest_Mode]bool{
		api.PromoteStandbyRequest_TAKEOVER: false, api.PromoteStandbyRequest_SWITCH: false,
		api.PromoteStandbyRequest_DRILL: true, api.PromoteStandbyRequest_UNFENCED: true,
	} {
		_, err := orderPromotion(earlierStandby{}, t.Context(), &api.PromoteStandbyRequest{Order: 1, Mode: mode})
		if taken {
			require.NoError(t, err, mode)
		} else {
			require.ErrorContains(t, err, "--unfenced", mode)
		}
	}
}
