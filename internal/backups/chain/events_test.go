package chain

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
)

func TestEventsThatDoNotFitALinkLeaveItsOrders(t *testing.T) {
	events := []*chainpb.Event{{Timestamp: 1, Kind: "order"}}
	for i := range uint64(100) {
		events = append(events, &chainpb.Event{Timestamp: 2 + i, Kind: "node", Message: strings.Repeat("x", 1000)})
	}
	kept := FitEvents(events, 10_500)
	require.Len(t, kept, 12)
	require.Equal(t, "order", kept[0].Kind)
	require.EqualValues(t, 92, kept[1].Timestamp)
	require.Contains(t, kept[11].Message, "90 events")
}
