package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func TestOnlyATimeAheadOfTheHolderIsBlamedOnClocks(t *testing.T) {
	uncovered := &api.Error{Code: api.Code_NOT_COVERED, Windows: []*api.Window{{Start: 10, End: 20}}}
	require.True(t, api.HasCode(ifAhead(uncovered, 30), api.Code_UNAVAILABLE))
	require.True(t, api.HasCode(ifAhead(uncovered, 0), api.Code_UNAVAILABLE))
	require.Same(t, uncovered, ifAhead(uncovered, 5))
	require.NoError(t, ifAhead(nil, 30))
}

func TestMissingDataIsNotBlamedOnClocks(t *testing.T) {
	windows := []*api.Window{{Start: 10, End: 20}}
	require.ErrorContains(t, ifAhead(&api.Error{Code: api.Code_NOT_COVERED, Windows: windows}, 30), "clocks")
	for _, refusal := range []*api.Error{
		{Code: api.Code_NOT_COVERED, Message: wire.StandbyCovers + " 10 to 20", Windows: windows},
		{Code: api.Code_NOT_COVERED, Message: "still loading"},
	} {
		err := ifAhead(refusal, 30)
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE))
		require.ErrorContains(t, err, refusal.Message)
		require.NotContains(t, err.Error(), "clocks")
	}
}
