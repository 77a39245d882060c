package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestReceiptThatANodeGaveUpOnIsWrittenAgain(t *testing.T) {
	for _, code := range []api.Code{api.Code_OUTCOME_UNKNOWN, api.Code_CONFLICT, api.Code_ABORTED} {
		require.Equal(t, api.Code_UNAVAILABLE, api.AsError(tablesFailure(api.Errorf(code, "gave up"))).Code, code)
	}
	require.Equal(t, api.Code_DAMAGED, api.AsError(tablesFailure(api.Errorf(api.Code_DAMAGED, "a bad row"))).Code)
}
