package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitAndHistoryOverHTTP(t *testing.T) {
	h := startHTTP(t)
	first := h.field(h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":"1"}}]}`, http.StatusOK), "timestamp")
	second := h.field(h.post("/v1/txn", `{"then":[{"delete":{"key":"a"}}]}`, http.StatusOK), "timestamp")
	require.JSONEq(t, `{"key":"a","deleted":true,"timestamp":"`+second+`"}`, h.post("/v1/wait", `{"key":"a","after":"`+first+`"}`, http.StatusOK).Body.String())
	require.JSONEq(t, `{"timed_out":true}`, h.post("/v1/wait", `{"key":"a","after":"`+second+`","timeout":"10ms"}`, http.StatusOK).Body.String())
	for _, wrong := range []string{`{"key":"a"}`, `{"after":"-1s"}`, `{"key":"a","after":"-1s","timeout":"5"}`, `{"key":"a","after":"-1s","timeout":"25h"}`} {
		require.Contains(t, h.post("/v1/wait", wrong, http.StatusBadRequest).Body.String(), `"invalid"`)
	}

	stamp := h.field(h.post("/v1/now", "", http.StatusOK), "stamp")
	require.JSONEq(t, `{"versions":[{"timestamp":"`+second+`","deleted":true},{"timestamp":"`+first+`","value":"1"}],"read_timestamp":"`+second+`","stamp":"`+stamp+`"}`,
		h.post("/v1/history", `{"key":"a","as_of":"`+second+`"}`, http.StatusOK).Body.String())
	h.post("/v1/history", `{"key":"a","after":"`+second+`"}`, http.StatusBadRequest)
}
