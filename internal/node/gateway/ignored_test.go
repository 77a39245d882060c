package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 1544.
func TestWriteWithAFieldOfAnotherKindIsRefused(t *testing.T) {
	t.Parallel()
	b, key := openBatch(t, servertest.Start(t, 1).Endpoints()[0]), []byte("balance")
	for _, w := range []*api.TxnRequest_Write{
		{Key: key, Delta: 5},
		{Key: key, Kind: api.TxnRequest_Write_ADD, Value: []byte("5")},
		{Key: key, Kind: api.TxnRequest_Write_DELETE, Value: []byte("5")},
	} {
		writes := []*api.TxnRequest_Write{w}
		for _, answer := range b.all(&api.Call{Txn: &api.TxnRequest{Writes: writes}}, &api.Call{Step: &api.Step{Writes: writes, Commit: true}}) {
			require.Equal(t, api.Code_INVALID, answer.Error.GetCode(), w)
		}
	}
}

// Bug 1544.
func TestQueryIsRefused(t *testing.T) {
	t.Parallel()
	handler, got := gateway.Handler(servertest.Start(t, 1).KV(0), admission.NewController(admission.Cost{}), gateway.Local{}), httptest.NewRecorder()
	handler.ServeHTTP(got, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/count?prefix=a", strings.NewReader("{}")))
	require.Equal(t, http.StatusBadRequest, got.Code)
}
