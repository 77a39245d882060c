package waybill

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill/api"
)

// These are the answers of the release 72cf4eef, as a connection passes them on.
func TestAnOldNodesRefusalsOfBulkChangesBlameTheUpgrade(t *testing.T) {
	for _, err := range []error{
		api.AsError(status.Error(codes.Unimplemented, "unknown method CheckImport for service waybill.v1.Imports")),
		api.Errorf(api.Code_INVALID, "a batch of rows is malformed: its sizes and lines do not match its data"),
	} {
		require.ErrorIs(t, unlessTooOld(err), ErrRefused)
	}
	require.ErrorIs(t, unlessTooOld(api.Errorf(api.Code_INVALID, "the key is empty")), ErrInvalid)
}
