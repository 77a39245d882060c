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

func TestJoinedLinkHasTheEventsOfItsRun(t *testing.T) {
	c := Chain{Number: 1}
	for n := range uint64(4) {
		m := &chainpb.Manifest{Chain: 1, Link: uint32(n), Start: n, End: n + 1, Events: []*chainpb.Event{{Timestamp: n + 1}}, EventsUntil: n + 1}
		c.Links = append(c.Links, Link{m, make([]byte, 32)})
	}
	before, err := Catalog{c}.Events()
	require.NoError(t, err)
	joined, _ := c.DraftJoined(Run{1, 3})
	c.Links = []Link{c.Links[0], {joined, c.Links[3].Hash}}
	require.Len(t, before, 4)
	after, err := Catalog{c}.Events()
	require.NoError(t, err)
	require.Equal(t, before, after)
	require.EqualValues(t, 4, joined.EventsUntil)
}
