//go:build versitygw

package s3test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestWrongSecretIsRefusedAndNeverMeansAbsent(t *testing.T) {
	server := Start(t)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	_, err := server.Store().Get(t.Context(), "absent")
	require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
}
