package gateway_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/network/account"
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

// Bug 4042.
func TestWaitKeepsNoLargeVersionUntilItHasRoom(t *testing.T) {
	h := startHTTP(t)
	value := strings.Repeat("v", 100<<10)
	first := h.field(h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":"1"}}]}`, http.StatusOK), "timestamp")
	h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":"`+value+`"}}]}`, http.StatusOK)

	const answerBytes = 16 << 20
	book := account.NewBook(account.Limits{Bytes: answerBytes}, nil)
	connect := func() *account.Account {
		conn, _ := net.Pipe()
		opened := book.Open(conn)
		require.True(t, opened.Raise(account.Client))
		t.Cleanup(func() { opened.Close() })
		return opened
	}
	unread := connect().Hold(account.Answer)
	unread.Send(answerBytes * 2 / 3)

	ctx, dropped := account.With(t.Context(), connect()), probe.Count("wait_dropped_large_version")
	w, served := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(served)
		h.handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/wait", strings.NewReader(`{"key":"a","after":"`+first+`","timeout":"1m"}`)))
	}()
	require.Eventually(t, func() bool { return probe.Count("wait_dropped_large_version") > dropped }, 20*time.Second, time.Millisecond)
	unread.Release()
	<-served
	require.Equal(t, value, h.field(w, "value"))
}
