package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestOnlyATimeAheadOfTheHolderIsBlamedOnClocks(t *testing.T) {
	uncovered := &api.Error{Code: api.Code_NOT_COVERED, Windows: []*api.Window{{Start: 10, End: 20}}}
	require.True(t, api.HasCode(ifAhead(uncovered, 30), api.Code_UNAVAILABLE))
	require.True(t, api.HasCode(ifAhead(uncovered, 0), api.Code_UNAVAILABLE))
	require.Same(t, uncovered, ifAhead(uncovered, 5))
	require.NoError(t, ifAhead(nil, 30))
}
