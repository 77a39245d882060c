package gateway_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 1373.
func TestHTTPBeatsWhileARequestArrives(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(gateway.Handler(servertest.Start(t, 1).KV(0), admission.NewController(admission.Cost{}), gateway.Local{}))
	defer server.Close()
	body, rest := io.Pipe()
	defer rest.Close()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/get", body)
	require.NoError(t, err)
	req.Header.Set("Waybill-Beats", "1")
	resp, err := server.Client().Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusOK, resp.StatusCode)

	_, err = io.WriteString(rest, `{"key":"absent"}`)
	require.NoError(t, err)
	require.NoError(t, rest.Close())
	var answer struct{ Error struct{ Code string } }
	require.NoError(t, json.NewDecoder(resp.Body).Decode(&answer))
	require.Equal(t, "not_found", answer.Error.Code)
}
